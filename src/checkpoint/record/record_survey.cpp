#include "checkpoint/record/record_survey.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/epoch/mark.hpp"
#include "checkpoint/epoch/one_model.hpp"
#include "checkpoint/epoch/streaming.hpp"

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

/// For a leader whose mark is of that epoch. A list that is only inferred from names gives no precedence.
SegmentLists stored_lists(const Context& context, Epoch epoch) {
  if (!context.leads() || epoch == 0) return {};
  std::optional<MarkFile> file =
      newest_mark_file(context.disk, context.folder, list_record(context.disk, context.folder));
  if (!file || !file->content.run.is_named || file->mark.epoch != epoch) return {};
  return std::move(file->content.lists);
}

void set_aside(Disk& disk, std::span<const Path> segments) {
  for (const Path& file : segments) {
    try {
      disk.rename(file, Path(file) += damaged_suffix);
    } catch (const BrokenFile&) {  // this epoch's segments will outrank it
    }
  }
}

}  // namespace

void reinstate_intact_segments(const Context& context) {
  const Path folder = record_in(context.folder);
  for (const Path name : context.disk.list(folder)) {
    const Path former = former_name(name);
    const std::optional<SegmentId> id = segment_named(former);
    if (former == name || !id) continue;
    try {
      SegmentReader segment(SealedFile(context.disk, folder / name, FileKind::segment), *id);
      segment.verify();
      if (is_same_run(context.run(), segment.run())) context.disk.rename(folder / name, folder / former);
    } catch (const Damage&) {  // as its name says
    }
  }
}

RecordSurvey::RecordSurvey(const Context& context, SearchPath folders, Epoch marked, RunObserver& observer)
    : context_(context),
      folders_(std::move(folders)),
      marked_(marked),
      lists_(stored_lists(context, marked)) {
  for (std::uint32_t i = 0; i < folders_.size(); ++i) {
    for (const Series series : both_series) examine_folder(i, series, observer);
  }
  found_ = concatenate_all(context.communicator, found_);
  damaged_ = concatenate_all(context.communicator, damaged_);
  std::sort(found_.begin(), found_.end());
  // What is listed yields only to what that mark's epoch, or a later one, has written since.
  for (const Found& found : found_) {
    const Epoch least = found.standing == Standing::unlisted ? 0 : marked - 1;
    ids_.push_back({found.steps, std::max(found.id.epoch, least)});
  }
}

void RecordSurvey::examine_folder(std::uint32_t run_folder, Series series, RunObserver& observer) {
  const Path folder = record_folder(run_folder);
  const bool of_origin = folders_[run_folder].of_origin;

  std::set<SegmentId> seen;
  // A replaced process may still be merging segments. If one vanishes, a larger one has appeared.
  for (bool vanished = true; std::exchange(vanished, false);) {
    for (const SegmentId& id : parse_all<SegmentId>(context_.disk.list(folder), series)) {
      const bool counts = of_origin ? id.range.after < context_.origin_step() : id.epoch < context_.epoch;
      if (!counts || !seen.insert(id).second) continue;
      try {
        examine({.id = id,
                 .steps = {id.range.after,
                           std::min(id.range.last, of_origin ? context_.origin_step() : max_step)},
                 .of_origin = of_origin ? std::uint16_t{1} : std::uint16_t{0},
                 .lister = context_.rank(),
                 .run_folder = run_folder,
                 .series = series});
      } catch (const Damage& damage) {
        if (has_vanished(context_.disk, damage.file)) {
          vanished = true;
          continue;
        }
        observer.on_notice(damage.what());
        if (of_origin) continue;
        damaged_.push_back({.id = id, .lister = context_.rank(), .series = series});
        (damage.is_unread ? unread_ : spoilt_).push_back(damage.file);
      }
    }
  }
}

void RecordSurvey::examine(const Found& segment) {
  SegmentReader reader(context_.disk, record_folder(segment.run_folder), segment.id, segment.series);
  if (segment.of_origin != 0) {
    if (reader.run().digest != context_.origin.value().model) return;
    reader.verify();
    return found_.push_back(segment);
  }
  require_own_run(context_.run(), reader.run(), reader.file().path());
  reader.verify();
  reader.file().sync();
  add_own(segment);
}

void RecordSurvey::add_own(const Found& segment) {
  const auto series = static_cast<std::size_t>(segment.series);
  const std::vector<StepRange> listed =
      series < lists_.size() ? lists_[series].steps_of(segment.id) : std::vector<StepRange>();
  if (listed != std::vector{segment.steps}) found_.push_back(segment);
  for (const StepRange steps : listed) {
    Found& found = found_.emplace_back(segment);
    found.steps = steps;
    found.standing = steps.last <= lists_[series].proven() ? Standing::proven : Standing::listed;
  }
}

Step RecordSurvey::stored_since(Epoch epoch, StepRange range) const {
  std::vector<SegmentId> ids;
  for (const Found& found : found_) {
    if (found.id.epoch >= epoch) ids.push_back({found.steps, found.id.epoch});
  }
  return covered_through(ids, range);
}

bool RecordSurvey::is_vouched_for_by(Epoch epoch, Step through) const {
  return std::ranges::all_of(cover(ids_, {0, through}), [&](const SegmentPiece& piece) {
    const Found& found = found_[piece.segment];
    return found.id.epoch == epoch || (found.standing == Standing::proven && marked_ == epoch);
  });
}

Counts RecordSurvey::count_here(Step through) const {
  Counts counts;
  for (const SegmentPiece& piece : cover(ids_, {0, through}))
    counts.add(count_if_here(found_[piece.segment], piece.range));
  return counts;
}

SegmentLists RecordSurvey::restore(Step through, Step proven) const {
  set_aside(context_.disk, spoilt_);
  // Only a keeper gets copies in their place. Elsewhere, readers would go on trying them.
  if (!context_.is_keeper(context_.site())) set_aside(context_.disk, unread_);
  if (context_.leads()) context_.disk.sync_folder(record_in(context_.folder));
  const Machine nearest = context_.is_keeper(context_.site()) ? context_.site() : 0;
  SegmentLists restored;
  for (const Machine site : context_.keepers) {
    const Rank keeper = context_.leader_of(site);
    for (const Series series : context_.kept_series()) {
      const SeriesArchive archive(context_, series);
      const std::vector<SegmentPiece> pieces = pieces_of(keeper, series, through);
      SegmentList list(context_.epoch, proven);
      for (const SegmentPiece& piece : pieces) list.set(piece.range, found_[piece.segment].id.epoch);
      for (const StepRange gap : gaps_of(keeper, series, pieces, through)) {
        for (const SegmentPiece& piece : cover(ids_, gap)) copy_piece(archive, piece, keeper);
        list.set(gap, SeriesArchive::epoch_of_copies(context_));
      }
      if (site == nearest) restored.push_back(std::move(list));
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
    if (found.lister != keeper || found.of_origin != 0 || found.series != series) continue;
    indices.push_back(i);
    ids.push_back(ids_[i]);
    ranges.push_back(found.steps);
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
  // A damaged segment that cannot be renamed must not be listed with the others of its epoch.
  for (const Found& damaged : damaged_) {
    const StepRange range = damaged.id.range;
    if (damaged.lister == keeper && damaged.series == series && range.after < through)
      gaps.push_back({range.after, std::min(range.last, through)});
  }
  return united(std::move(gaps));
}

/// Collective. Where a keeper's pieces differ from those that count, since an application may compute steps
/// otherwise after a crash.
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
    const bool is_of_one_epoch = found_[own->segment].id.epoch == found_[other->segment].id.epoch;
    if (both.empty() || is_of_one_epoch || ids_[own->segment].epoch >= ids_[other->segment].epoch) continue;
    doubted.push_back(both);
    differences.push_back(count_if_here(found_[own->segment], both).digest_of_both() -
                          count_if_here(found_[other->segment], both).digest_of_both());
  }
  if (doubted.empty()) return {};
  differences = all_reduce(context_.communicator, Channel::main, differences, Reduction::sum);
  std::vector<StepRange> outdated;
  for (std::size_t i = 0; i < doubted.size(); ++i) {
    if (differences[i] != 0) outdated.push_back(doubted[i]);
  }
  return outdated;
}

Counts RecordSurvey::count_if_here(const Found& segment, StepRange range) const {
  Counts counts;
  if (segment.lister != context_.rank()) return counts;
  for_each_kind([&]<class Entry>(Entry) {
    SegmentReader reader(context_.disk, record_folder(segment.run_folder), segment.id, segment.series);
    for (std::span<const Entry> entries; entries = reader.next<Entry>(range), !entries.empty();)
      counts.add_entries(entries);
  });
  return counts;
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
