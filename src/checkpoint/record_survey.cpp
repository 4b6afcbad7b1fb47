#include "checkpoint/record_survey.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "checkpoint/collectives.hpp"
#include "checkpoint/entry_digest.hpp"
#include "checkpoint/streaming.hpp"

namespace spikemux::checkpoint {
namespace {

std::vector<StepRange> united(std::vector<StepRange> ranges) {
  std::sort(ranges.begin(), ranges.end());
  std::vector<StepRange> apart;
  for (const StepRange range : ranges) {
    if (apart.empty() || apart.back().last < range.after) apart.push_back(range);
    apart.back().last = std::max(apart.back().last, range.last);
  }
  return apart;
}

}  // namespace

RecordSurvey::RecordSurvey(const Context& context, SearchPath folders, RunObserver& observer)
    : context_(context), folders_(std::move(folders)) {
  for (std::uint32_t i = 0; i < folders_.size(); ++i) {
    for (const Series series : both_series) examine_folder(i, series, observer);
  }
  found_ = concatenate_all(context.communicator, found_);
  damaged_ = concatenate_all(context.communicator, damaged_);
  std::sort(found_.begin(), found_.end());
  for (const Found& found : found_) ids_.push_back({{found.id.range.after, found.last_step}, found.id.epoch});
}

void RecordSurvey::examine_folder(std::uint32_t run_folder, Series series, RunObserver& observer) {
  const Path folder = record_folder(run_folder);
  const bool of_origin = folders_[run_folder].of_origin;
  const std::uint32_t is_adopted = of_origin ? 1 : 0;
  std::set<SegmentId> seen;
  // A replaced process may still be merging segments. If one vanishes, a larger one has appeared.
  for (bool vanished = true; std::exchange(vanished, false);) {
    for (const SegmentId& id : parse_all<SegmentId>(context_.disk.list(folder), series)) {
      const bool counts = of_origin ? id.range.after < context_.origin_step() : id.epoch < context_.epoch;
      if (!counts || !seen.insert(id).second) continue;
      try {
        examine({id, is_adopted, context_.rank(), run_folder,
                 std::min(id.range.last, of_origin ? context_.origin_step() : max_step), series});
      } catch (const Damage& damage) {
        if (has_vanished(context_.disk, damage.file)) {
          vanished = true;
          continue;
        }
        observer.on_notice(damage.what());
        if (is_adopted == 0) damaged_.push_back({.id = id, .lister = context_.rank(), .series = series});
      }
    }
  }
}

void RecordSurvey::examine(const Found& segment) {
  const bool own = segment.is_adopted == 0;
  SegmentReader reader(context_.disk, record_folder(segment.run_folder), segment.id, segment.series);
  if (reader.model() != folders_[segment.run_folder].model(context_)) {
    if (own) refuse_other_model(reader.file().path());
    return;
  }
  reader.verify();
  if (own) reader.file().sync();
  found_.push_back(segment);
}

Step RecordSurvey::stored_since(Epoch epoch, StepRange range) const {
  std::vector<SegmentId> ids = ids_;
  std::erase_if(ids, [&](const SegmentId& id) { return id.epoch < epoch; });
  return covered_through(ids, range);
}

bool RecordSurvey::is_all_of(Epoch epoch, Step through) const {
  return std::ranges::all_of(cover(ids_, {0, through}),
                             [&](const SegmentPiece& piece) { return ids_[piece.segment].epoch == epoch; });
}

Counts RecordSurvey::count_spikes_here(Step through) const {
  Counts counts;
  for (const SegmentPiece& piece : cover(ids_, {0, through})) {
    const Found& segment = found_[piece.segment];
    if (segment.lister != context_.rank()) continue;
    SegmentReader reader(context_.disk, record_folder(segment.run_folder), segment.id, segment.series);
    for (std::span<const Spike> spikes; spikes = reader.next<Spike>(piece.range), !spikes.empty();)
      counts.add_spikes(spikes);
  }
  return counts;
}

SeriesEpochs RecordSurvey::restore(Step through) const {
  for (const Found& damaged : damaged_) {
    if (damaged.lister != context_.rank()) continue;
    const Path file = record_folder(0) / damaged.id.name(damaged.series);
    try {
      context_.disk.rename(file, Path(file) += damaged_suffix);
    } catch (const BrokenFile&) {  // this epoch's segments will outrank it
    }
  }
  if (context_.leads()) context_.disk.sync_folder(record_in(context_.folder));
  const Machine nearest = context_.site() < context_.keeper_sites() ? context_.site() : 0;
  SeriesEpochs restored;
  for (Machine site = 0; site < context_.keeper_sites(); ++site) {
    const Rank keeper = context_.leader_of(site);
    for (const Series series : context_.kept_series()) {
      const SeriesArchive archive(context_, series);
      const std::vector<SegmentPiece> pieces = pieces_of(keeper, series, through);
      RecordEpochs epochs;
      for (const SegmentPiece& piece : pieces) epochs.set(piece.range, ids_[piece.segment].epoch);
      for (const StepRange gap : gaps_of(keeper, series, pieces, through)) {
        for (const SegmentPiece& piece : cover(ids_, gap)) copy_piece(archive, piece, keeper);
        epochs.set(gap, SeriesArchive::epoch_of_copies(context_));
      }
      if (site == nearest) restored.push_back(std::move(epochs));
    }
  }
  return restored;
}

/// Those that count in one series, in order, with whatever gaps it has.
std::vector<SegmentPiece> RecordSurvey::pieces_of(Rank keeper, Series series, Step through) const {
  std::vector<std::size_t> indices;
  std::vector<SegmentId> ids;
  std::vector<StepRange> ranges;
  for (std::size_t i = 0; i < found_.size(); ++i) {
    const Found& found = found_[i];
    if (found.lister != keeper || found.is_adopted != 0 || found.series != series) continue;
    indices.push_back(i);
    ids.push_back(found.id);
    ranges.push_back(found.id.range);
  }
  std::vector<SegmentPiece> pieces;
  for (const StepRange held : united(std::move(ranges))) {
    for (const SegmentPiece& piece : cover(ids, {held.after, std::min(held.last, through)}))
      pieces.push_back({indices[piece.segment], piece.range});
  }
  return pieces;
}

/// Collective.
std::vector<StepRange> RecordSurvey::gaps_of(Rank keeper, Series series, std::span<const SegmentPiece> pieces,
                                             Step through) const {
  std::vector<StepRange> gaps = outdated_among(pieces, through);
  Step held = 0;
  for (const SegmentPiece& piece : pieces) {
    if (piece.range.after > held) gaps.push_back({held, piece.range.after});
    held = piece.range.last;
  }
  if (held < through) gaps.push_back({held, through});
  // A damaged segment that cannot be renamed would still outrank an earlier epoch's.
  for (const Found& damaged : damaged_) {
    const StepRange range = damaged.id.range;
    if (damaged.lister == keeper && damaged.series == series && range.after < through)
      gaps.push_back({range.after, std::min(range.last, through)});
  }
  return united(std::move(gaps));
}

/// Collective. Where a later epoch has computed the steps otherwise, as some hosts may. Names cannot tell,
/// since a copy also bears a later epoch.
std::vector<StepRange> RecordSurvey::outdated_among(std::span<const SegmentPiece> pieces,
                                                    Step through) const {
  const std::vector<SegmentPiece> latest = cover(ids_, {0, through});
  std::vector<StepRange> doubted;
  std::vector<Digest> differences;
  for (auto own = pieces.begin(), other = std::span(latest).begin();
       own != pieces.end() && other != std::span(latest).end();
       ++(own->range.last < other->range.last ? own : other)) {
    const StepRange both = {std::max(own->range.after, other->range.after),
                            std::min(own->range.last, other->range.last)};
    if (both.after >= both.last || ids_[own->segment].epoch >= ids_[other->segment].epoch) continue;
    doubted.push_back(both);
    differences.push_back(digest_if_listed_here(found_[own->segment], both) -
                          digest_if_listed_here(found_[other->segment], both));
  }
  if (doubted.empty()) return {};
  differences = all_reduce(context_.communicator, Channel::main, differences, Reduction::sum);
  std::vector<StepRange> outdated;
  for (std::size_t i = 0; i < doubted.size(); ++i) {
    if (differences[i] != 0) outdated.push_back(doubted[i]);
  }
  return outdated;
}

/// Or else 0.
Digest RecordSurvey::digest_if_listed_here(const Found& segment, StepRange range) const {
  if (segment.lister != context_.rank()) return 0;
  Digest sum = 0;
  for_each_kind([&]<class Entry>(Entry) {
    SegmentReader reader(context_.disk, record_folder(segment.run_folder), segment.id, segment.series);
    for (std::span<const Entry> entries; entries = reader.next<Entry>(range), !entries.empty();)
      sum += digest_of_entries(entries);
  });
  return sum;
}

void RecordSurvey::copy_piece(const SeriesArchive& archive, const SegmentPiece& piece, Rank keeper) const {
  const Found& source = found_[piece.segment];
  const Rank supplier = source.lister;
  std::optional<SegmentPieceReader> reader;
  if (context_.rank() == supplier) {
    reader.emplace(context_.disk, record_folder(source.run_folder), source.id, source.series, piece.range);
  }
  const auto next_chunk = [&](Bytes& chunk) { chunk = reader->next(stream_chunk_bytes); };
  if (context_.rank() != keeper) {
    if (reader) stream(context_.communicator, record_channel, Outflow{keeper, next_chunk}, {});
    return;
  }
  SegmentWriter copy = archive.begin_copy(piece.range);
  if (reader) {
    for (Bytes chunk; next_chunk(chunk), !chunk.empty();) copy.append(chunk);
  } else {
    const Inflow inflow{supplier, [&](ByteView chunk) { copy.append(chunk); }};
    stream(context_.communicator, record_channel, {}, {inflow});
  }
  copy.finish();
}

}  // namespace spikemux::checkpoint
