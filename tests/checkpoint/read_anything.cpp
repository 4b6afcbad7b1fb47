#include "checkpoint/read_anything.hpp"

#include <algorithm>
#include <cstdlib>

#include "checkpoint/files/part.hpp"
#include "checkpoint/files/segment.hpp"
#include "checkpoint/record/sample_stream.hpp"
#include "checkpoint/record/spike_merge.hpp"

namespace spikemux::test {
namespace {

using namespace checkpoint;

/// Every name leads to the same bytes in memory.
class OneFileDisk final : public Disk {
 public:
  explicit OneFileDisk(ByteView content = {}) : bytes(content.begin(), content.end()) {}

  std::unique_ptr<File> create(const Path& file) override { return open(file); }
  std::unique_ptr<File> open(const Path&) override { return std::make_unique<Handle>(bytes); }
  void make_folder(const Path&) override {}
  std::vector<std::string> list(const Path&) override { return {}; }
  bool is_folder(const Path&) override { return false; }
  void rename(const Path&, const Path&) override {}
  void remove(const Path&) override {}
  void sync_folder(const Path&) override {}

  Bytes bytes;

 private:
  class Handle final : public File {
   public:
    explicit Handle(Bytes& bytes) : bytes_(bytes) {}
    std::uint64_t size() override { return bytes_.size(); }
    void sync() override {}

    std::size_t read(std::uint64_t offset, std::span<std::byte> into) override {
      const ByteView rest = ByteView(bytes_).subspan(std::min(offset, size()));
      const std::size_t count = std::min(rest.size(), into.size());
      std::copy_n(rest.begin(), count, into.begin());
      return count;
    }

    void write(std::uint64_t offset, ByteView content) override {
      bytes_.resize(std::max(size(), offset + content.size()));
      std::copy(content.begin(), content.end(), bytes_.data() + offset);
    }

   private:
    Bytes& bytes_;
  };
};

template <class Read>
std::optional<Bytes> unless_refused(const Read& read) {
  Bytes content;
  try {
    read(ByteWriter(content));
  } catch (const FormatError&) {
    return {};
  } catch (const InputError&) {
    return {};
  }
  return content;
}

/// Takes the second-last 8 bytes as the end of the body, as in a real file.
Bytes resealed_part(ByteView input) {
  constexpr std::size_t footer_bytes = 16;
  if (input.size() < body_offset + footer_bytes) return {};
  const ByteView content = input.first(input.size() - footer_bytes);
  const auto body_end = std::clamp<std::uint64_t>(ByteReader(input.last(footer_bytes)).get<std::uint64_t>(),
                                                  body_offset, content.size());
  OneFileDisk disk(content);
  seal(*disk.create("part"), FileKind::part, body_end, content.subspan(body_end));
  std::ranges::copy(input.first(body_offset), disk.bytes.begin());  // so that it keeps its format version
  return disk.bytes;
}

/// Takes the first 8 bytes as the last step and the number of spikes.
std::optional<Bytes> read_as_block(ByteView input) {
  return unless_refused([&](ByteWriter content) {
    ByteReader fields(input);
    RecordBlockHeader header{fields.get<Step>(), fields.get<std::uint32_t>()};
    header.payload_bytes = static_cast<std::uint32_t>(fields.rest().size());
    header.check =
        static_cast<std::uint32_t>(checksum(bytes_of(header).first(offsetof(RecordBlockHeader, check))));
    header.payload_checksum = checksum(fields.rest());

    OneFileDisk disk;
    const SegmentId id = {{0, max_step}, 1};
    SegmentWriter segment(disk, {}, id, {});
    segment.append(bytes_of(header));
    segment.append(fields.rest());
    segment.finish();
    if (!read_as_segment(disk.bytes, id)) throw FormatError("refused");
    content.put(header);
  });
}

bool read_as_name(ByteView input) {
  const std::string_view name(reinterpret_cast<const char*>(input.data()), input.size());
  return CheckpointId::parse(name) || PartName::parse(name) || SegmentId::parse(name) || Mark::parse(name) ||
         SummaryId::parse(name) || FolderProbe::parse(name);
}

}  // namespace

std::optional<Bytes> read_as_part(ByteView file) {
  return unless_refused([&](ByteWriter content) {
    OneFileDisk disk(file);
    PartReader part(disk, "part");
    part.verify();
    content.put(part.header());
    content.raw(part.counts().to_bytes());
    content.raw(merge_spikes(std::array{part.tail(), Bytes()}, {0, max_step}));
    content.raw(merge_samples(std::array{part.tail()}, {0, max_step}));
    Bytes item;
    for (const ItemEntry& entry : part.index()) {
      part.read(entry.id, item);
      content.array(item);
    }
  });
}

std::optional<Bytes> read_as_segment(ByteView file, SegmentId id) {
  return unless_refused([&](ByteWriter content) {
    OneFileDisk disk(file);
    SegmentReader(disk, {}, id).verify();
    SegmentReader segment(disk, {}, id);
    for (auto spikes = segment.next<Spike>(id.range); !spikes.empty();
         spikes = segment.next<Spike>(id.range)) {
      if (!std::is_sorted(spikes.begin(), spikes.end())) std::abort();
      content.array(spikes);
    }
    SegmentReader again(disk, {}, id);
    while (!again.next<Sample>(id.range).empty()) continue;
  });
}

int read_anything(ByteView input) {
  const std::array accepted = {
      read_as_name(input), read_as_part(input).has_value(), read_as_part(resealed_part(input)).has_value(),
      read_as_segment(input, {{0, max_step}, 1}).has_value(), read_as_block(input).has_value()};
  return static_cast<int>(std::count(accepted.begin(), accepted.end(), true));
}

}  // namespace spikemux::test
