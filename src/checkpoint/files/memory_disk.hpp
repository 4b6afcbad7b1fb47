// Holds one scratch file that a quota has refused.
#pragma once

#include <algorithm>

#include "spikemux/disk.hpp"

namespace spikemux::checkpoint {

/// Every name means that one file, which one thread at a time may write.
class MemoryDisk final : public Disk {
 public:
  /// Beyond `most_bytes`, the `refusal` stands.
  MemoryDisk(std::uint64_t most_bytes, const OverQuota& refusal)
      : most_bytes_(most_bytes), refusal_(refusal.what()) {}

  std::unique_ptr<File> create(const Path& file) override { return open(file); }
  std::unique_ptr<File> open(const Path& /*file*/) override { return std::make_unique<MemoryFile>(*this); }
  void remove(const Path& /*path*/) override { bytes_ = Bytes(); }

  void make_folder(const Path& /*folder*/) override {}
  std::vector<std::string> list(const Path& /*folder*/) override { return {}; }
  bool is_folder(const Path& /*path*/) override { return false; }
  void rename(const Path& /*from*/, const Path& /*to*/) override {}
  void sync_folder(const Path& /*folder*/) override {}

 private:
  class MemoryFile final : public File {
   public:
    explicit MemoryFile(MemoryDisk& disk) : disk_(disk) {}

    std::uint64_t size() override { return disk_.bytes_.size(); }
    std::size_t read(std::uint64_t offset, std::span<std::byte> into) override {
      const ByteView rest = ByteView(disk_.bytes_).subspan(std::min(offset, size()));
      const std::size_t count = std::min(rest.size(), into.size());
      std::copy_n(rest.begin(), count, into.begin());
      return count;
    }
    void write(std::uint64_t offset, ByteView bytes) override {
      if (offset + bytes.size() > disk_.most_bytes_) throw OverQuota(disk_.refusal_);
      disk_.bytes_.resize(std::max(size(), offset + bytes.size()));
      std::ranges::copy(bytes, disk_.bytes_.data() + offset);
    }
    void sync() override { throw OverQuota(disk_.refusal_); }

   private:
    MemoryDisk& disk_;
  };

  std::uint64_t most_bytes_;
  std::string refusal_;
  Bytes bytes_;
};

}  // namespace spikemux::checkpoint
