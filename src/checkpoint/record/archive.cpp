#include "checkpoint/record/archive.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

namespace spikemux::checkpoint {
namespace {

/// A segment is rewritten only into one that is this much larger, so a spike is rewritten few times.
constexpr std::uint64_t growth = 8;
constexpr std::uint64_t least_counted_bytes = 4096;
/// The largest runs deliver segments above this size, so their first machine never rewrites one.
constexpr std::uint64_t final_segment_bytes = 4 << 20;

}  // namespace

Bytes SegmentPieceReader::next(std::size_t bytes) {
  Bytes blocks;
  for_each_kind([&]<class Entry>(Entry) {
    SegmentReader& segment = is_sample<Entry> ? samples_ : spikes_;
    RecordEncoder<Entry> encoder;
    while (blocks.size() < bytes) {
      const std::span<const Entry> entries = segment.next<Entry>(range_);
      if (entries.empty()) break;
      encoder.add(entries);
      encoder.flush();
      ByteWriter(blocks).raw(encoder.take());
    }
  });
  return blocks;
}

void SeriesArchive::remove_needless(Step through) {
  const std::vector<SegmentId> segments = list_segments();
  remove_others(segments, list_.cover(segments, {0, through}));
}

void SeriesArchive::prune(Step through) {
  const std::vector<SegmentId> segments = list_segments();
  remove_others(segments, whole_cover(segments, through));
}

bool SeriesArchive::merge_small(Step through, Epoch earliest) {
  const std::vector<SegmentId> segments = list_segments();
  const std::vector<SegmentPiece> pieces = whole_cover(segments, through);
  const std::span<const SegmentPiece> small = worth_merging(segments, pieces, earliest);
  if (!small.empty()) merge(segments, small);
  return !small.empty();
}

void SeriesArchive::verify(Step through) const {
  std::set<SegmentId> seen;
  // A replaced process may still be merging segments. If one vanishes, a larger one has appeared.
  for (bool vanished = true; std::exchange(vanished, false);) {
    const std::vector<SegmentId> segments = list_segments();
    try {
      for (const SegmentPiece& piece : whole_cover(segments, through)) {
        const SegmentId& id = segments[piece.segment];
        if (seen.insert(id).second) SegmentReader(context_.disk, folder_, id, series_).verify();
      }
    } catch (const Damage& damage) {
      vanished = has_vanished(context_.disk, damage.file) && list_segments() != segments;
      if (!vanished) throw;
    }
  }
}

void SeriesArchive::give_up(Step through) const {
  for (const SegmentId& id : list_segments()) {
    if (id.range.last <= through) discard(context_.disk, folder_ / id.name(series_));
  }
  remove_damaged(through);
}

/// Leaves out a later epoch's segments: this process may have been paused and replaced.
std::vector<SegmentId> SeriesArchive::list_segments() const {
  std::vector<SegmentId> segments = parse_all<SegmentId>(context_.disk.list(folder_), series_);
  std::erase_if(segments, [&](const SegmentId& id) { return id.epoch > context_.epoch; });
  return segments;
}

std::vector<SegmentPiece> SeriesArchive::whole_cover(std::span<const SegmentId> segments,
                                                     Step through) const {
  std::vector<SegmentPiece> pieces = list_.cover(segments, {0, through});
  const Step end = pieces.empty() ? 0 : pieces.back().range.last;
  if (end < through) {
    throw Damage(folder_, fmt::format("the {} after step {} are missing",
                                      series_ == Series::copy ? "copies of the spikes" : "spikes", end));
  }
  return pieces;
}

std::span<const SegmentPiece> SeriesArchive::worth_merging(std::span<const SegmentId> segments,
                                                           std::span<const SegmentPiece> pieces,
                                                           Epoch earliest) {
  std::span<const SegmentPiece> worth;
  std::uint64_t total = 0;
  for (std::size_t first = pieces.size(); first-- > 0 && segments[pieces[first].segment].epoch >= earliest;) {
    const std::uint64_t bytes = std::max(bytes_of(segments[pieces[first].segment]), least_counted_bytes);
    if (bytes >= final_segment_bytes) break;
    total += bytes;
    if (total >= growth * bytes && pieces.size() - first >= growth) worth = pieces.subspan(first);
  }
  return worth;
}

std::uint64_t SeriesArchive::bytes_of(const SegmentId& segment) {
  std::uint64_t& bytes = sizes_[segment];
  if (bytes == 0)
    bytes = SealedFile(context_.disk, folder_ / segment.name(series_), FileKind::segment).body_end();
  return bytes;
}

void SeriesArchive::merge(std::span<const SegmentId> segments, std::span<const SegmentPiece> pieces) const {
  SegmentWriter merged =
      begin_segment({{pieces.front().range.after, pieces.back().range.last}, context_.epoch});
  for_each_kind([&]<class Entry>(Entry) {
    RecordEncoder<Entry> encoder;
    for (const SegmentPiece& piece : pieces) {
      SegmentReader segment(context_.disk, folder_, segments[piece.segment], series_);
      for (std::span<const Entry> entries; entries = segment.next<Entry>(piece.range), !entries.empty();) {
        encoder.add(entries);
        merged.append(encoder.take());
      }
    }
    encoder.flush();
    merged.append(encoder.take());
  });
  merged.finish();
}

void SeriesArchive::remove_others(std::span<const SegmentId> segments, std::span<const SegmentPiece> pieces) {
  const Step through = pieces.empty() ? 0 : pieces.back().range.last;
  std::vector<bool> needed(segments.size());
  for (const SegmentPiece& piece : pieces) needed[piece.segment] = true;
  for (std::size_t i = 0; i < segments.size(); ++i) {
    if (needed[i] || segments[i].range.last > through) continue;
    discard(context_.disk, folder_ / segments[i].name(series_));
    sizes_.erase(segments[i]);
  }
  remove_damaged(through);
}

void SeriesArchive::remove_damaged(Step through) const {
  for (const Path name : context_.disk.list(folder_)) {
    if (name.extension() != damaged_suffix) continue;
    const std::optional<SegmentId> id = SegmentId::parse(name.stem().string(), series_);
    if (id && id->epoch < context_.epoch && id->range.last <= through) discard(context_.disk, folder_ / name);
  }
}

Archive::Archive(const Context& context, const SegmentLists& lists, StepRange own) : context_(context) {
  for (const Series series : context.kept_series()) {
    SegmentList counted = lists.at(series_.size());
    counted.set(own, context.epoch);
    series_.emplace_back(context, series, std::move(counted));
  }
}

SegmentWriter Archive::begin_segment(StepRange range) const {
  return {context_.disk,
          record_in(context_.folder),
          {range, context_.epoch},
          context_.run(),
          context_.kept_series()};
}

void Archive::prune(Step through) {
  for (SeriesArchive& each : series_) each.prune(through);
}

void Archive::remove_needless(Step through) {
  for (SeriesArchive& each : series_) each.remove_needless(through);
}

void Archive::merge_small(Step through) {
  for (SeriesArchive& each : series_) each.merge_small(through, 0);
}

void Archive::compact(Step through) {
  for (SeriesArchive& each : series_) {
    if (each.merge_small(through, context_.epoch)) each.prune(through);
  }
}

void Archive::verify(Step through) const {
  for (const SeriesArchive& each : series_) each.verify(through);
}

}  // namespace spikemux::checkpoint
