#include "simulator/output/source_order.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <queue>

#include "simulator/model/temporary_folder.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim {
namespace {

void check(bool succeeded) {
  if (succeeded) return;
  const std::string cause = std::strerror(errno);
  throw Error(fmt::format("cannot sort the weights in {}: {}; set TMPDIR to another folder",
                          temporary_folder().string(), cause));
}

std::FILE* open_nameless_file() {
  std::string name = temporary_folder() / "spikemux-XXXXXX";
  const int descriptor = mkstemp(name.data());
  check(descriptor >= 0);
  unlink(name.c_str());
  std::FILE* file = fdopen(descriptor, "w+b");
  check(file != nullptr);
  return file;
}

}  // namespace

void SourceOrder::add(const Weight& row) {
  if (rows_.size() == rows_in_memory_) spill();
  rows_.push_back(row);
}

void SourceOrder::drain(const std::function<void(std::span<const Weight>)>& take) {
  if (ranges_.empty()) {
    sort_rows();
    take(rows_);
  } else {
    spill();
    merge_ranges(take);
  }
  rows_.clear();
  ranges_.clear();
}

void SourceOrder::sort_rows() { std::ranges::stable_sort(rows_, {}, &Weight::source); }

void SourceOrder::spill() {
  if (!file_) file_.reset(open_nameless_file());
  if (ranges_.empty()) std::rewind(file_.get());
  sort_rows();
  check(std::fwrite(rows_.data(), sizeof(Weight), rows_.size(), file_.get()) == rows_.size());
  check(std::fflush(file_.get()) == 0);
  const std::uint64_t first = ranges_.empty() ? 0 : ranges_.back().end;
  ranges_.push_back({first, first + rows_.size()});
  rows_.clear();
}

std::span<const SourceOrder::Weight> SourceOrder::read(SortedRange& range, std::span<Weight> room) {
  room = room.first(std::min<std::uint64_t>(room.size(), range.end - range.next));
  check(fseeko(file_.get(), static_cast<off_t>(range.next * sizeof(Weight)), SEEK_SET) == 0);
  check(std::fread(room.data(), sizeof(Weight), room.size(), file_.get()) == room.size());
  range.next += room.size();
  return room;
}

void SourceOrder::merge_ranges(const std::function<void(std::span<const Weight>)>& take) {
  const std::size_t share = std::max<std::size_t>(rows_in_memory_ / ranges_.size(), 1);
  rows_.resize(share * ranges_.size());
  std::vector<std::span<const Weight>> rest(ranges_.size());
  using Head = std::pair<SourceId, std::size_t>;  // a range's next source, and the range
  std::priority_queue<Head, std::vector<Head>, std::greater<>> heads;
  const auto queue_up = [&](std::size_t range) {
    if (rest[range].empty())
      rest[range] = read(ranges_[range], std::span(rows_).subspan(range * share, share));
    if (!rest[range].empty()) heads.emplace(rest[range].front().source, range);
  };
  for (std::size_t range = 0; range < ranges_.size(); ++range) queue_up(range);
  while (!heads.empty()) {
    const auto [source, range] = heads.top();
    heads.pop();
    std::size_t count = 1;
    while (count < rest[range].size() && rest[range][count].source == source) ++count;
    take(rest[range].first(count));
    rest[range] = rest[range].subspan(count);
    queue_up(range);
  }
}

}  // namespace spikemux::sim
