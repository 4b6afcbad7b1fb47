// For old_record.py. Cuts the segments of a stopped run's folder into files of a few steps each, as a much
// larger network would have left them. An epoch's files may be cut in any way, so the mark stays true.
#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <string>

#include "checkpoint/files/segment.hpp"
#include "spikemux/core_set.hpp"
#include "spikemux/record.hpp"
#include "spikemux/workers.hpp"

namespace spikemux::checkpoint {
namespace {

void cut(Disk& disk, const Path& folder, const SegmentId& id, Series series, Step steps) {
  SegmentReader reader(disk, folder, id, series);
  std::span<const Spike> rest;
  for (Step after = id.range.after; after < id.range.last; after += steps) {
    const StepRange range{after, std::min(after + steps, id.range.last)};
    RecordEncoder<Spike> encoder;
    while (!rest.empty() || !(rest = reader.next<Spike>(id.range)).empty()) {
      const auto end = std::ranges::upper_bound(rest, range.last, {}, &Spike::step);
      encoder.add({rest.begin(), end});
      rest = {end, rest.end()};
      if (!rest.empty()) break;
    }
    encoder.flush();
    SegmentWriter piece(disk, folder, {range, id.epoch}, reader.run(), std::array{series});
    piece.append(encoder.take());
    piece.finish();
  }
  disk.remove(folder / id.name(series));
}

/// A run would merge small files at the record's end, so the newest stay whole.
void cut_all(const Path& run, Step steps, Step through) {
  const auto disk = make_system_disk();
  const std::vector<std::string> names = disk->list(record_in(run));
  const auto threads = make_thread_pool(static_cast<Worker>(CoreSet::for_new_threads().cores().size()));
  for (const Series series : both_series) {
    std::vector<SegmentId> ids = parse_all<SegmentId>(names, series);
    std::erase_if(ids,
                  [&](const SegmentId& id) { return id.range.steps() <= steps || id.range.last > through; });
    std::atomic<std::size_t> claimed = 0;
    threads->run([&](Worker /*worker*/) {
      for (std::size_t i = claimed++; i < ids.size(); i = claimed++)
        cut(*disk, record_in(run), ids[i], series, steps);
    });
  }
}

}  // namespace
}  // namespace spikemux::checkpoint

int main(int count, char** words) try {
  if (count != 4) throw spikemux::UsageError("usage: bench_cut_record DIR STEPS_OF_A_FILE LAST_STEP_TO_CUT");
  spikemux::checkpoint::cut_all(words[1], std::stoul(words[2]), std::stoul(words[3]));
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
