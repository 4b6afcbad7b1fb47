#include "simulator/model/edges/line_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "spikemux/errors.hpp"

namespace spikemux::sim {

LineReader::LineReader(const std::filesystem::path& file, std::optional<ByteRange> part)
    : name_(file.string()),
      file_(FileReader::open_given(file, name_ + ": cannot be read")),
      unread_(part ? part->size : UINT64_MAX),
      buffer_(std::min<std::uint64_t>(unread_, longest_line) + 1) {
  if (!part) return;
  name_ += fmt::format(", from byte {}", part->first);
  const auto begins_a_line = [&](std::uint64_t offset) {
    if (offset == 0 || offset > file_.size()) return offset == 0;
    file_.seek(offset - 1);
    return file_.text(1) == "\n";
  };
  if (!begins_a_line(part->first + part->size) || !begins_a_line(part->first))
    throw InputError(fmt::format("{}: these {} bytes are no whole lines of the file", name_, part->size));
  file_.seek(part->first);
}

void LineReader::refuse_at(std::uint64_t line, std::string_view cause) const {
  throw InputError(fmt::format("{}:{}: {}", name_, line, cause));
}

bool LineReader::refill() {
  char* const start = buffer_.data();
  if (!rest_.empty()) std::memmove(start, rest_.data(), rest_.size());
  const std::size_t wanted = std::min<std::uint64_t>(longest_line - rest_.size(), unread_);
  const std::size_t got = file_.read(std::as_writable_bytes(std::span(start + rest_.size(), wanted)));
  unread_ -= got;
  std::size_t size = rest_.size() + got;
  if (size == 0) return false;
  if (got < wanted && start[size - 1] != '\n') start[size++] = '\n';
  rest_ = {start, size};

  // A CR that is the last byte is judged by the next refill, which sees what follows it.
  for (std::size_t at = rest_.find('\r'); at < size - 1; at = rest_.find('\r', at + 1)) {
    if (start[at + 1] != '\n') start[at] = '\n';
  }
  if (rest_.find('\n') == std::string_view::npos) {
    refuse_at(line_number_ + 1, fmt::format("the line is longer than {} bytes", longest_line));
  }
  return true;
}

}  // namespace spikemux::sim
