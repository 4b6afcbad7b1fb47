// Where an export goes.
#pragma once

#include <filesystem>
#include <memory>
#include <string_view>
#include <vector>

#include "base/descriptor.hpp"

namespace spikemux::sim {

/// A file that gets its name only when it is whole, so a failed export neither leaves a part that looks
/// like a result nor destroys an earlier one. That goes for a link's target too. Devices, pipes and open
/// descriptors are written directly.
class Destination {
 public:
  explicit Destination(const std::filesystem::path& file);
  Destination(const Destination&) = delete;
  ~Destination();

  /// Leads to the draft, whatever has become of its name.
  std::filesystem::path path_to_write() const;
  /// Empty if that fails, as `errno` says.
  Descriptor open_to_append() const;
  /// For a writer that empties its file. What an open descriptor's file has is the caller's.
  void refuse_earlier_content() const;
  void commit();

 private:
  std::filesystem::path file_;
  std::filesystem::path draft_;
  Descriptor opened_;  ///< The draft, if there is one.
};

/// Waits for room, also in a pipe that does not block. False if it fails, as `errno` says.
bool write_whole(int descriptor, std::string_view text);

/// For the end of an output, since NFS tells of a full disk only then. False if a write has failed, as
/// `errno` says.
bool is_stored(int descriptor);

/// Buffered output to a Destination, or to standard output if the path is empty.
class OutputStream {
 public:
  static constexpr std::size_t most_room = 1 << 16;

  explicit OutputStream(const std::filesystem::path& file);

  /// Room for `size` bytes, up to most_room. Say with filled_to() how much was used.
  char* room(std::size_t size) {
    if (buffer_.size() - used_ < size) flush();
    return buffer_.data() + used_;
  }
  void filled_to(const char* end) { used_ = end - buffer_.data(); }
  void write(std::string_view text);
  void finish();

 private:
  void flush();
  [[noreturn]] void fail() const;

  std::string name_;
  std::unique_ptr<Destination> destination_;
  Descriptor opened_;
  std::vector<char> buffer_;
  std::size_t used_ = 0;
};

}  // namespace spikemux::sim
