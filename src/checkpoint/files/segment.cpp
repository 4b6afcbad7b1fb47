#include "checkpoint/files/segment.hpp"

#include <algorithm>
#include <numeric>
#include <queue>
#include <tuple>
#include <utility>

namespace spikemux::checkpoint {
namespace {

struct SegmentDescription {
  SegmentId id;
  Digest model = 0;
};
static_assert(sizeof(SegmentDescription) == 24);

}  // namespace

SegmentWriter::SegmentWriter(Disk& disk, const Path& folder, SegmentId id, StoredRun run,
                             std::span<const Series> series)
    : disk_(disk), folder_(folder), id_(id), run_(std::move(run)) {
  for (const Series each : series) files_.emplace_back(disk, folder / id.name(each));
}

void SegmentWriter::append(ByteView blocks) {
  for (NewFile& each : files_) write_and_sync_early(each.file(), end_, blocks);
  end_ += blocks.size();
}

void SegmentWriter::finish() {
  for (NewFile& each : files_) {
    seal(each.file(), FileKind::segment, end_,
         encode_description(bytes_of(SegmentDescription{id_, run_.digest}), run_));
    each.publish();
  }
  disk_.sync_folder(folder_);
}

SegmentReader::SegmentReader(Disk& disk, const Path& folder, SegmentId id, Series series)
    : SegmentReader(SealedFile(disk, folder / id.name(series), FileKind::segment), id) {}

SegmentReader::SegmentReader(SealedFile file, SegmentId id)
    : file_(std::move(file)), last_step_(id.range.last), passed_{id.range.after, id.range.after} {
  const Description description = file_.read_description();
  const auto fixed =
      naming_damage(file_.path(), [&] { return ByteReader(description.fixed).get<SegmentDescription>(); });
  if (fixed.id != id) throw Damage(file_.path(), "it holds other steps than its name says");
  run_ = description.run;
  run_.digest = fixed.model;
}

template <class Entry>
std::span<const Entry> SegmentReader::next(StepRange range) {
  auto& decoded = std::get<std::vector<Entry>>(entries_);
  return naming_damage(file_.path(), [&]() -> std::span<const Entry> {
    while (offset_ < file_.body_end() && passed_[is_sample<Entry>] < range.last) {
      const Step after = passed_[is_sample<Entry>];
      const RecordBlockHeader header = next_header();
      if (header.has_samples() != is_sample<Entry> || header.last_step <= range.after) continue;
      decode_block(header, payload_of(header), decoded);
      if (decoded.front().step <= after) throw FormatError("its blocks overlap");
      if (const auto entries = within<Entry>(decoded, range); !entries.empty()) return entries;
    }
    return {};
  });
}

template std::span<const Spike> SegmentReader::next(StepRange);
template std::span<const Sample> SegmentReader::next(StepRange);

void SegmentReader::verify() {
  naming_damage(file_.path(), [&] {
    while (offset_ < file_.body_end()) {
      const RecordBlockHeader header = next_header();
      check_block(header, payload_of(header));
    }
  });
}

RecordBlockHeader SegmentReader::next_header() {
  file_.read(offset_, sizeof(RecordBlockHeader), buffer_);
  ByteReader input(buffer_);
  const RecordBlockHeader header = read_block_header(input);
  Step& passed = passed_[header.has_samples() ? 1 : 0];
  if (header.last_step <= passed || header.last_step > last_step_) {
    throw FormatError("its blocks are out of order");
  }
  passed = header.last_step - (header.has_tags() ? 1 : 0);  // that step may go on in the next block
  offset_ += sizeof header + header.payload_bytes;
  return header;
}

ByteView SegmentReader::payload_of(const RecordBlockHeader& header) {
  file_.read(offset_ - header.payload_bytes, header.payload_bytes, buffer_);
  return buffer_;
}

std::optional<SegmentId> segment_named(const Path& name) {
  const std::optional<SegmentId> id = SegmentId::parse(name.native());
  return id ? id : SegmentId::parse(name.native(), Series::copy);
}

Path former_name(const Path& name) { return name.extension() == damaged_suffix ? name.stem() : name; }

std::vector<SegmentPiece> cover(std::span<const SegmentId> segments, StepRange range) {
  std::vector<std::size_t> by_start(segments.size());
  std::iota(by_start.begin(), by_start.end(), 0);
  std::sort(by_start.begin(), by_start.end(),
            [&](std::size_t a, std::size_t b) { return segments[a].range < segments[b].range; });
  const auto loses = [&](std::size_t a, std::size_t b) {
    return std::tuple(segments[a].epoch, segments[a].range.steps(), b) <
           std::tuple(segments[b].epoch, segments[b].range.steps(), a);
  };
  std::priority_queue<std::size_t, std::vector<std::size_t>, decltype(loses)> begun(loses);

  std::vector<SegmentPiece> pieces;
  auto next = by_start.begin();
  for (Step at = range.after; at < range.last; at = pieces.back().range.last) {
    for (; next != by_start.end() && segments[*next].range.after <= at; ++next) begun.push(*next);
    while (!begun.empty() && segments[begun.top()].range.last <= at) begun.pop();
    if (begun.empty()) break;
    if (pieces.empty() || pieces.back().segment != begun.top()) pieces.push_back({begun.top(), {at, at}});
    const Step next_start = next == by_start.end() ? range.last : segments[*next].range.after;
    pieces.back().range.last = std::min({segments[begun.top()].range.last, next_start, range.last});
  }
  return pieces;
}

Step covered_through(std::span<const SegmentId> segments, StepRange range) {
  const std::vector<SegmentPiece> pieces = cover(segments, range);
  return pieces.empty() ? range.after : pieces.back().range.last;
}

}  // namespace spikemux::checkpoint
