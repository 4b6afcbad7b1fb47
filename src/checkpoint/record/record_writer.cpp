#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "checkpoint/epoch/mark.hpp"
#include "checkpoint/files/segment.hpp"
#include "spikemux/record.hpp"

namespace spikemux {

using namespace checkpoint;

class RecordWriter::Impl {
 public:
  Impl(Disk& disk, const Path& folder, StoredRun run) : disk_(disk), folder_(folder), run_(std::move(run)) {
    make_durable_folder(disk, record_in(folder));
    const std::vector<std::string> names = disk.list(record_in(folder));
    if (!parse_all<Mark>(names).empty() || !parse_all<SegmentId>(names).empty() ||
        !parse_all<FolderProbe>(names).empty()) {
      throw InputError(fmt::format("{} already holds a record", folder.string()));
    }
    ensure_mark(disk, folder, run_);
  }

  void add(std::span<const Spike> spikes, std::span<const Sample> samples) {
    const Step first = std::min(spikes.empty() ? max_step : spikes.front().step,
                                samples.empty() ? max_step : samples.front().step);
    const bool has_entries = !spikes.empty() || !samples.empty();
    if (has_entries && blocks_.size() >= segment_bytes && first > newest_step()) write_through(newest_step());
    add(spikes, spikes_);
    add(samples, samples_);
  }

  void finish(Step last_step) {
    if (last_step < newest_step()) throw UsageError("a record cannot end before its last entry");
    if (last_step > written_) write_through(last_step);
    put_mark(disk_, folder_, {.held = last_step, .ended = true}, {.run = run_, .label = run_.digest});
  }

 private:
  static constexpr std::size_t segment_bytes = 16 << 20;

  template <class Entry>
  struct Encoding {
    RecordEncoder<Entry> encoder;
    Entry newest;
  };

  Step newest_step() const { return std::max(spikes_.newest.step, samples_.newest.step); }

  template <class Entry>
  void add(std::span<const Entry> entries, Encoding<Entry>& encoding) {
    if (entries.empty()) return;
    if (entries.front() < encoding.newest || entries.front().step <= written_ ||
        !std::is_sorted(entries.begin(), entries.end())) {
      throw UsageError("the spikes and samples of a record must be added in order, from step 1");
    }
    encoding.newest = entries.back();
    encoding.encoder.add(entries);
    ByteWriter(blocks_).raw(encoding.encoder.take());
  }

  void write_through(Step step) {
    SegmentWriter segment(disk_, record_in(folder_), {{written_, step}, 0}, run_);
    spikes_.encoder.flush();
    samples_.encoder.flush();
    segment.append(blocks_);
    segment.append(spikes_.encoder.take());
    segment.append(samples_.encoder.take());
    segment.finish();
    blocks_.clear();
    written_ = step;
  }

  Disk& disk_;
  Path folder_;
  StoredRun run_;
  Encoding<Spike> spikes_;
  Encoding<Sample> samples_;
  Bytes blocks_;
  Step written_ = 0;
};

RecordWriter::RecordWriter(Disk& disk, const Path& folder, Digest model, std::uint64_t id)
    : impl_(std::make_unique<Impl>(disk, folder, StoredRun{id, model})) {}
RecordWriter::~RecordWriter() = default;
void RecordWriter::add(std::span<const Spike> spikes, std::span<const Sample> samples) {
  impl_->add(spikes, samples);
}
void RecordWriter::finish(Step last_step) { impl_->finish(last_step); }

}  // namespace spikemux
