#include "checkpoint/record/entry_stream.hpp"

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <utility>

#include "base/affordable_threads.hpp"

namespace spikemux::checkpoint {
namespace {

/// Waking the threads costs about as much as decoding this.
constexpr std::uint64_t least_shared_bytes = 256 << 10;
/// For each thread, a batch keeps about so many bytes of entries.
constexpr std::uint64_t kept_bytes_a_thread = 512 << 10;
constexpr std::uint64_t most_kept_bytes = 16 << 20;
constexpr std::size_t most_portions = 4096;
constexpr std::size_t most_open_files = 16;

}  // namespace

BlockDecoders::BlockDecoders(unsigned threads) : size_(threads > 0 ? threads : affordable_threads()) {}

void BlockDecoders::keep_only(std::vector<bool> sources) {
  while (!sources.empty() && !sources.back()) sources.pop_back();
  first_ = static_cast<SourceId>(std::find(sources.begin(), sources.end(), true) - sources.begin());
  count_ = static_cast<SourceId>(sources.size()) - first_;
  sources_ = std::move(sources);
}

void BlockDecoders::copy_wanted(std::span<const Spike> spikes, std::vector<Spike>& wanted) const {
  wanted.clear();
  const std::vector<bool>& sources = sources_.value();
  const SourceId first = first_;
  const SourceId count = count_;
  if (count == 0) return;
  for (const Spike spike : spikes) {
    if (spike.source - first < count && sources[spike.source]) wanted.push_back(spike);
  }
}

void BlockDecoders::run(std::size_t count, std::uint64_t bytes,
                        const std::function<void(std::size_t, Worker)>& decode) {
  std::atomic<std::size_t> claimed = 0;
  const auto work = [&](Worker worker) {
    for (std::size_t i = claimed++; i < count; i = claimed++) decode(i, worker);
  };
  if (size_ == 1 || count == 1 || bytes < least_shared_bytes) return work(0);
  try {
    if (!pool_) pool_ = make_thread_pool(size_);
  } catch (const Error&) {  // The user may have no more threads, and one gives the same entries.
    size_ = 1;
    return work(0);
  }
  pool_->run(work);
}

template <class Entry>
void EntryStream<Entry>::skip_through(Step step) {
  given_ = std::max(given_, step);
  if (given_ <= planned_) return;
  forget_batch();
  planned_ = given_;
}

template <class Entry>
std::span<const Entry> EntryStream<Entry>::next(Step end, const Open& open) {
  while (given_ < end) {
    if (taken_ == filled_) read_batch(end, open);
    const Portion& portion = batch_[taken_++];
    if (const std::exception_ptr error = portion.error) {
      forget_batch();
      piece_ = {};
      planned_ = given_;
      may_repeat_ = is_sample<Entry>;
      std::rethrow_exception(error);
    }
    const std::span<const Entry> entries = without_repeats(within(portion.entries, {given_, end}));
    given_ = std::max(given_, portion.completes);
    if (!entries.empty()) return entries;
  }
  return {};
}

/// Batches double, so a caller that stops early has caused at most twice its reading.
template <class Entry>
void EntryStream<Entry>::read_batch(Step end, const Open& open) {
  filled_ = taken_ = 0;
  std::uint64_t entries = 0;
  std::uint64_t bytes = 0;
  for (std::size_t files = 0;
       planned_ < end && entries <= batch_entries_ && filled_ < most_portions && files < most_open_files;) {
    Portion& portion = filled_ < batch_.size() ? batch_[filled_] : batch_.emplace_back();
    ++filled_;
    portion.error = nullptr;
    portion.block.reset();
    try {
      files += plan(portion, end, open) ? 1 : 0;
    } catch (const std::exception&) {
      portion.error = std::current_exception();
      break;
    }
    if (!portion.block) continue;
    entries += portion.block->header.count();
    bytes += portion.block->header.payload_bytes;
  }
  batch_.resize(filled_);
  decoders_.run(filled_, bytes, [&](std::size_t i, Worker worker) { decode(batch_[i], scratch_[worker]); });

  std::uint64_t kept = 1;
  for (const Portion& portion : batch_) kept += portion.entries.size();
  const std::uint64_t room =
      std::min(decoders_.size() * kept_bytes_a_thread, most_kept_bytes) / sizeof(Entry);
  // A filter that has passed little may pass all of the next batch, which must still fit into memory.
  constexpr std::uint64_t most_excess = 16;
  batch_entries_ = std::min({2 * entries, room * entries / kept, room * most_excess});
}

template <class Entry>
bool EntryStream<Entry>::plan(Portion& portion, Step end, const Open& open) {
  const bool opens = planned_ >= piece_.last;
  if (opens) piece_ = open(planned_);
  portion.range = {planned_, std::min(piece_.last, end)};
  portion.block = piece_.segment->template next_block<Entry>(portion.range);
  portion.segment = piece_.segment;
  // The samples of a block's last step may go on in the next.
  const Step whole = portion.block ? portion.block->header.last_step - (is_sample<Entry> ? 1 : 0) : max_step;
  planned_ = portion.completes = std::min(whole, portion.range.last);
  return opens;
}

template <class Entry>
void EntryStream<Entry>::decode(Portion& portion, Scratch& scratch) const {
  const std::shared_ptr<const SegmentReader> segment = std::move(portion.segment);
  portion.entries = {};
  if (!portion.block) return;
  try {
    if constexpr (!is_sample<Entry>) {
      if (decoders_.drops_spikes()) {
        decoders_.copy_wanted(
            segment->decode(*portion.block, portion.range, scratch.payload, scratch.unfiltered),
            portion.room);
        portion.entries = portion.room;
        return;
      }
    }
    portion.entries = segment->decode(*portion.block, portion.range, scratch.payload, portion.room);
  } catch (const std::exception&) {
    portion.error = std::current_exception();
  }
}

/// After an error, a step's samples come again from their start.
template <class Entry>
std::span<const Entry> EntryStream<Entry>::without_repeats(std::span<const Entry> entries) {
  if (may_repeat_) entries = {std::upper_bound(entries.begin(), entries.end(), last_given_), entries.end()};
  if (entries.empty()) return {};
  may_repeat_ = false;
  last_given_ = entries.back();
  return entries;
}

template <class Entry>
void EntryStream<Entry>::forget_batch() {
  filled_ = taken_ = 0;
  batch_entries_ = 0;
}

template class EntryStream<Spike>;
template class EntryStream<Sample>;

}  // namespace spikemux::checkpoint
