// Streams a text file's lines in constant memory.
#pragma once

#include <filesystem>
#include <optional>
#include <string_view>
#include <vector>

#include "base/reading.hpp"
#include "simulator/model/byte_range.hpp"

namespace spikemux::sim {

/// A line ends with LF, CRLF or CR.
class LineReader {
 public:
  static constexpr std::size_t longest_line = 1 << 18;

  /// A `part` must consist of whole lines, which are counted from its start.
  explicit LineReader(const std::filesystem::path& file, std::optional<ByteRange> part = {});

  /// Without its ending, and valid until the next call.
  std::optional<std::string_view> next() {
    std::size_t end = rest_.find('\n');
    if (end == std::string_view::npos) {
      if (!refill()) return std::nullopt;
      end = rest_.find('\n');
    }
    std::string_view line = rest_.substr(0, end);
    rest_.remove_prefix(end + 1);
    if (line.ends_with('\r')) line.remove_suffix(1);
    ++line_number_;
    return line;
  }

  std::uint64_t line_number() const { return line_number_; }
  /// Throws InputError.
  [[noreturn]] void refuse_at(std::uint64_t line, std::string_view cause) const;
  [[noreturn]] void refuse(std::string_view cause) const { refuse_at(line_number_, cause); }

 private:
  /// Makes rest_ hold a whole line, unless the file has no more.
  bool refill();

  std::string name_;
  FileReader file_;
  std::uint64_t unread_;  // at most
  std::vector<char> buffer_;
  std::string_view rest_;
  std::uint64_t line_number_ = 0;
};

}  // namespace spikemux::sim
