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

void SourceOrder::add(const Row& row) {
  if (rows_.size() == rows_in_memory_) spill();
  rows_.push_back(row);
}

void SourceOrder::drain(const std::function<void(std::span<const Row>)>& take) {
  if (runs_.empty()) {
    sort_rows();
    take(rows_);
  } else {
    spill();
    merge_runs(take);
  }
  rows_.clear();
  runs_.clear();
}

void SourceOrder::sort_rows() { std::ranges::stable_sort(rows_, {}, &Row::source); }

void SourceOrder::spill() {
  if (!file_) file_.reset(open_nameless_file());
  if (runs_.empty()) std::rewind(file_.get());
  sort_rows();
  check(std::fwrite(rows_.data(), sizeof(Row), rows_.size(), file_.get()) == rows_.size());
  check(std::fflush(file_.get()) == 0);
  const std::uint64_t first = runs_.empty() ? 0 : runs_.back().end;
  runs_.push_back({first, first + rows_.size()});
  rows_.clear();
}

std::span<const SourceOrder::Row> SourceOrder::read(Run& run, std::span<Row> room) {
  room = room.first(std::min<std::uint64_t>(room.size(), run.end - run.next));
  check(fseeko(file_.get(), static_cast<off_t>(run.next * sizeof(Row)), SEEK_SET) == 0);
  check(std::fread(room.data(), sizeof(Row), room.size(), file_.get()) == room.size());
  run.next += room.size();
  return room;
}

void SourceOrder::merge_runs(const std::function<void(std::span<const Row>)>& take) {
  const std::size_t share = std::max<std::size_t>(rows_in_memory_ / runs_.size(), 1);
  rows_.resize(share * runs_.size());
  std::vector<std::span<const Row>> rest(runs_.size());
  using Head = std::pair<SourceId, std::size_t>;  // a run's next source, and the run
  std::priority_queue<Head, std::vector<Head>, std::greater<>> heads;
  const auto queue_up = [&](std::size_t run) {
    if (rest[run].empty()) rest[run] = read(runs_[run], std::span(rows_).subspan(run * share, share));
    if (!rest[run].empty()) heads.emplace(rest[run].front().source, run);
  };
  for (std::size_t run = 0; run < runs_.size(); ++run) queue_up(run);
  while (!heads.empty()) {
    const auto [source, run] = heads.top();
    heads.pop();
    std::size_t count = 1;
    while (count < rest[run].size() && rest[run][count].source == source) ++count;
    take(rest[run].first(count));
    rest[run] = rest[run].subspan(count);
    queue_up(run);
  }
}

}  // namespace spikemux::sim
