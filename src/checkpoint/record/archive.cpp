#include "checkpoint/record/archive.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <utility>

namespace spikemux::checkpoint {
namespace {

/// A segment is rewritten only into one that is this much larger, so a spike is rewritten few times.
constexpr std::uint64_t growth = 8;
constexpr std::uint64_t least_counted_bytes = 4096;
/// The largest runs deliver segments above this size, so their first machine never rewrites one.
constexpr std::uint64_t final_segment_bytes = 4 << 20;

/// A folder's files of one series.
struct SeriesListing {
  /// Leaves out a later epoch's segments: this process may have been paused and replaced.
  SeriesListing(const Context& context, const std::vector<std::string>& names, Series series)
      : segments(parse_all<SegmentId>(names, series)) {
    std::erase_if(segments, [&](const SegmentId& id) { return id.epoch > context.epoch; });
    for (const std::string& name : names) {
      if (!name.ends_with(damaged_suffix)) continue;
      const std::optional<SegmentId> id = SegmentId::parse(former_name(name).native(), series);
      if (id && id->epoch < context.epoch) damaged.push_back(*id);
    }
  }

  std::vector<SegmentId> segments;
  std::vector<SegmentId> damaged;
};

void remove_damaged(const Context& context, std::span<const SegmentId> damaged, Series series, Step through) {
  for (const SegmentId& id : damaged) {
    if (id.range.last <= through)
      discard(context.disk, SegmentFile{id, series}.path(context) += damaged_suffix);
  }
}

}  // namespace

std::vector<SegmentFile> listed_files(const Context& context, const SegmentLists& lists) {
  const std::vector<std::string> names = context.disk.list(record_in(context.folder));
  std::vector<SegmentFile> files;
  for (const Series series : context.kept_series()) {
    const SeriesListing listing(context, names, series);
    for (const SegmentId& id : listing.segments) {
      if (!lists.at(static_cast<std::size_t>(series)).steps_of(id).empty()) files.push_back({id, series});
    }
  }
  return files;
}

void give_up_second_series(const Context& context, Step through) {
  const SeriesListing listing(context, context.disk.list(record_in(context.folder)), Series::copy);
  for (const SegmentId& id : listing.segments) {
    if (id.range.last <= through) discard(context.disk, SegmentFile{id, Series::copy}.path(context));
  }
  remove_damaged(context, listing.damaged, Series::copy, through);
}

void SeriesArchive::remove_needless(Step through) { remove_others(find_pieces(through)); }

void SeriesArchive::prune(Step through) {
  require_pieces(through);
  remove_others(through);
}

bool SeriesArchive::merge_small(Step through, Epoch earliest) {
  require_pieces(through);
  const std::span<const SegmentPiece> small = worth_merging(earliest);
  if (!small.empty()) merge(small);
  return !small.empty();
}

std::vector<StoredPiece> SeriesArchive::pieces_through(Step through) {
  require_pieces(through);
  std::vector<StoredPiece> stored;
  for (const SegmentPiece& piece : pieces_)
    stored.push_back({folder_, {segments_[piece.segment], series_}, piece.range});
  return stored;
}

Step SeriesArchive::find_pieces(Step through) {
  SeriesListing listing(context_, context_.disk.list(folder_), series_);
  segments_ = std::move(listing.segments);
  damaged_ = std::move(listing.damaged);
  pieces_ = share_.lists.at(static_cast<std::size_t>(series_)).cover(segments_, {0, through}, Gaps::skip);
  StepSet missing = share_.steps;
  for (const SegmentPiece& piece : pieces_) missing.remove(piece.range);
  return missing.empty() ? through : std::min(through, missing.ranges().front().after);
}

void SeriesArchive::require_pieces(Step through) {
  const Step end = find_pieces(through);
  if (end == through) return;
  throw Damage(folder_, fmt::format("the {} after step {} are missing",
                                    series_ == Series::copy ? "copies of the spikes" : "spikes", end));
}

std::span<const SegmentPiece> SeriesArchive::worth_merging(Epoch earliest) {
  const std::span<const SegmentPiece> pieces = pieces_;
  std::span<const SegmentPiece> worth;
  std::uint64_t total = 0;
  for (std::size_t first = pieces.size(); first-- > 0;) {
    const SegmentPiece& piece = pieces[first];
    const bool leaves_gap = first + 1 < pieces.size() && piece.range.last < pieces[first + 1].range.after;
    if (leaves_gap || segments_[piece.segment].epoch < earliest) break;
    const std::uint64_t bytes = std::max(bytes_of(segments_[piece.segment]), least_counted_bytes);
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

void SeriesArchive::merge(std::span<const SegmentPiece> pieces) const {
  SegmentWriter merged(context_.disk, folder_,
                       {{pieces.front().range.after, pieces.back().range.last}, context_.epoch},
                       context_.run(), std::array{series_});
  for_each_kind([&]<class Entry>(Entry) {
    RecordEncoder<Entry> encoder;
    for (const SegmentPiece& piece : pieces) {
      SegmentReader segment(context_.disk, folder_, segments_[piece.segment], series_);
      require_own_segment(context_, segment);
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

/// A former keeper gets nothing in place of its head, which someone may be reading.
bool SeriesArchive::is_left_over(const SegmentId& segment) const {
  return segment.range.after < share_.foreign_through &&
         share_.lists.at(static_cast<std::size_t>(series_)).steps_of(segment).empty();
}

void SeriesArchive::remove_others(Step through) {
  std::vector<bool> needed(segments_.size());
  for (const SegmentPiece& piece : pieces_) needed[piece.segment] = true;
  for (std::size_t i = 0; i < segments_.size(); ++i) {
    if (needed[i] || segments_[i].range.last > through || is_left_over(segments_[i])) continue;
    discard(context_.disk, folder_ / segments_[i].name(series_));
    sizes_.erase(segments_[i]);
  }
  remove_damaged(context_, damaged_, series_, through);
}

}  // namespace spikemux::checkpoint
