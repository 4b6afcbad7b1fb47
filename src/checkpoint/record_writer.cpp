#include <fmt/format.h>

#include <algorithm>

#include "checkpoint/mark.hpp"
#include "checkpoint/segment.hpp"
#include "spikemux/record.hpp"

namespace spikemux {

using namespace checkpoint;

class RecordWriter::Impl {
 public:
  Impl(Disk& disk, const Path& folder) : disk_(disk), folder_(folder) {
    make_durable_folder(disk, record_in(folder));
    if (!disk.list(record_in(folder)).empty()) {
      throw InputError(fmt::format("{} already holds a record", folder.string()));
    }
    ensure_mark(disk, folder);
  }

  void add(std::span<const Spike> spikes) {
    if (spikes.empty()) return;
    if (spikes.front() < newest_ || spikes.front().step == 0 ||
        !std::is_sorted(spikes.begin(), spikes.end())) {
      throw UsageError("the spikes of a record must be added in order, from step 1");
    }
    if (blocks_.size() >= segment_bytes && spikes.front().step > newest_.step) write_through(newest_.step);
    newest_ = spikes.back();
    encoder_.add(spikes);
    ByteWriter(blocks_).raw(encoder_.take());
  }

  void finish(Step last_step) {
    if (last_step < newest_.step) throw UsageError("a record cannot end before its last spike");
    if (last_step > written_) write_through(last_step);
    put_mark(disk_, folder_, {.held = last_step, .ended = true});
  }

 private:
  static constexpr std::size_t segment_bytes = 16 << 20;

  void write_through(Step step) {
    SegmentWriter segment(disk_, record_in(folder_), {{written_, step}, 0}, 0);
    encoder_.flush();
    segment.append(blocks_);
    segment.append(encoder_.take());
    segment.finish();
    blocks_.clear();
    written_ = step;
  }

  Disk& disk_;
  Path folder_;
  BlockEncoder encoder_;
  Bytes blocks_;
  Spike newest_;
  Step written_ = 0;
};

RecordWriter::RecordWriter(Disk& disk, const Path& folder) : impl_(std::make_unique<Impl>(disk, folder)) {}
RecordWriter::~RecordWriter() = default;
void RecordWriter::add(std::span<const Spike> spikes) { impl_->add(spikes); }
void RecordWriter::finish(Step last_step) { impl_->finish(last_step); }

}  // namespace spikemux
