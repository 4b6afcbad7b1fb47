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
  while (const std::optional<StoredBlock> block = next_block<Entry>(range)) {
    const auto entries = decode(*block, range, buffer_, std::get<std::vector<Entry>>(entries_));
    if (!entries.empty()) return entries;
  }
  return {};
}

template <class Entry>
std::optional<StoredBlock> SegmentReader::next_block(StepRange range) {
  while (offset_ < file_.body_end() && passed_[is_sample<Entry>] < range.last) {
    const StoredBlock block = naming_damage(file_.path(), [&] { return pass_block(); });
    if (block.header.has_samples() == is_sample<Entry> && block.header.last_step > range.after) return block;
  }
  return {};
}

template <class Entry>
std::span<const Entry> SegmentReader::decode(const StoredBlock& block, StepRange range, Bytes& buffer,
                                             std::vector<Entry>& entries) const {
  file_.read(block.payload_offset, block.header.payload_bytes, buffer);
  naming_damage(file_.path(), [&] { decode_block(block.header, buffer, entries); });
  if (entries.front().step <= block.after) throw Damage(file_.path(), "its blocks overlap");
  return within<Entry>(entries, range);
}

template std::span<const Spike> SegmentReader::next(StepRange);
template std::span<const Sample> SegmentReader::next(StepRange);
template std::optional<StoredBlock> SegmentReader::next_block<Spike>(StepRange);
template std::optional<StoredBlock> SegmentReader::next_block<Sample>(StepRange);
template std::span<const Spike> SegmentReader::decode(const StoredBlock&, StepRange, Bytes&,
                                                      std::vector<Spike>&) const;
template std::span<const Sample> SegmentReader::decode(const StoredBlock&, StepRange, Bytes&,
                                                       std::vector<Sample>&) const;

ByteView SegmentReader::checked_payload(const StoredBlock& block) {
  file_.read(block.payload_offset, block.header.payload_bytes, buffer_);
  naming_damage(file_.path(), [&] { check_block(block.header, buffer_); });
  return buffer_;
}

void SegmentReader::verify() {
  while (offset_ < file_.body_end())
    checked_payload(naming_damage(file_.path(), [&] { return pass_block(); }));
}

StoredBlock SegmentReader::pass_block() {
  file_.read(offset_, sizeof(RecordBlockHeader), buffer_);
  ByteReader input(buffer_);
  const RecordBlockHeader header = read_block_header(input);
  Step& passed = passed_[header.has_samples() ? 1 : 0];
  if (header.last_step <= passed || header.last_step > last_step_) {
    throw FormatError("its blocks are out of order");
  }
  const StoredBlock block{header, offset_ + sizeof header, passed};
  passed = header.last_step - (header.has_tags() ? 1 : 0);  // that step may go on in the next block
  offset_ = block.payload_offset + header.payload_bytes;
  return block;
}

std::optional<SegmentId> segment_named(const Path& name) {
  const std::optional<SegmentId> id = SegmentId::parse(name.native());
  return id ? id : SegmentId::parse(name.native(), Series::copy);
}

Path former_name(const Path& name) { return name.extension() == damaged_suffix ? name.stem() : name; }

std::vector<SegmentPiece> cover(std::span<const SegmentId> segments, StepRange range, Gaps gaps) {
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
  for (Step at = range.after; at < range.last;) {
    for (; next != by_start.end() && segments[*next].range.after <= at; ++next) begun.push(*next);
    while (!begun.empty() && segments[begun.top()].range.last <= at) begun.pop();
    if (begun.empty()) {
      if (gaps == Gaps::stop || next == by_start.end()) break;
      at = segments[*next].range.after;
      continue;
    }
    if (pieces.empty() || pieces.back().segment != begun.top()) pieces.push_back({begun.top(), {at, at}});
    const Step next_start = next == by_start.end() ? range.last : segments[*next].range.after;
    at = pieces.back().range.last = std::min({segments[begun.top()].range.last, next_start, range.last});
  }
  return pieces;
}

Step covered_through(std::span<const SegmentId> segments, StepRange range) {
  const std::vector<SegmentPiece> pieces = cover(segments, range);
  return pieces.empty() ? range.after : pieces.back().range.last;
}

}  // namespace spikemux::checkpoint
