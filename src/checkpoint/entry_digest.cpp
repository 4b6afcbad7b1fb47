#include "checkpoint/entry_digest.hpp"

#include <array>

#include "checkpoint/sample_stream.hpp"
#include "spikemux/record.hpp"

namespace spikemux::checkpoint {
namespace {

/// `next` gives them by ascending step.
template <class Next>
Digest digest_within(StepRange range, const Next& next) {
  Digest sum = 0;
  for (auto entries = next(); !entries.empty() && entries.front().step <= range.last; entries = next())
    sum += digest_of_entries(within(entries, range));
  return sum;
}

}  // namespace

Digest digest_of_samples(const PackedEntries& samples) {
  const StepRange all = {0, max_step};
  const std::array blocks = {RecordBlocks(samples.pieces.begin(), samples.pieces.end())};
  SampleStream stream(blocks, all);
  return digest_within(all, [&] { return stream.next(); });
}

Digest digest_of_record(Disk& disk, const Path& run_folder, StepRange range) {
  RecordReader reader(disk, run_folder);
  reader.skip_to(range.after + 1);
  return digest_within(range, [&] { return reader.next(); }) +
         digest_within(range, [&] { return reader.next_samples(); });
}

}  // namespace spikemux::checkpoint
