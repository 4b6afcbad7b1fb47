// Gives the spikes, or the samples, of one segment after the other, and decodes their blocks ahead on all
// cores.
#pragma once

#include <exception>
#include <functional>
#include <memory>

#include "checkpoint/files/segment.hpp"
#include "spikemux/workers.hpp"

namespace spikemux::checkpoint {

/// A segment that counts up to the step `last`.
struct OpenPiece {
  std::shared_ptr<SegmentReader> segment;
  Step last = 0;
};

/// What the streams of one reader share.
class BlockDecoders {
 public:
  /// 0 for all cores, as far as the address space allows.
  explicit BlockDecoders(unsigned threads);

  void keep_only(std::vector<bool> sources);
  bool drops_spikes() const { return sources_.has_value(); }
  void copy_wanted(std::span<const Spike> spikes, std::vector<Spike>& wanted) const;

  Worker size() const { return size_; }
  /// Calls `decode` once for each index below `count`. It starts threads only if the `bytes` are worth it.
  void run(std::size_t count, std::uint64_t bytes, const std::function<void(std::size_t, Worker)>& decode);

 private:
  Worker size_;
  std::unique_ptr<Workers> pool_;
  std::optional<std::vector<bool>> sources_;
  SourceId first_ = 0;  // no other sources are wanted than these
  SourceId count_ = 0;
};

template <class Entry>
class EntryStream {
 public:
  /// Gives the piece that holds the steps after its argument.
  using Open = std::function<OpenPiece(Step)>;

  explicit EntryStream(BlockDecoders& decoders) : decoders_(decoders), scratch_(decoders.size()) {}

  void skip_through(Step step);
  /// Valid until the next call. Empty once all up to `end` were given. An error is thrown only when all
  /// before it was given, and the next call then opens that piece again.
  std::span<const Entry> next(Step end, const Open& open);

 private:
  /// A block, or the end of a piece.
  struct Portion {
    std::shared_ptr<const SegmentReader> segment;
    std::optional<StoredBlock> block;
    StepRange range;
    Step completes = 0;  ///< With it, all up to this step is given.
    std::exception_ptr error;
    std::vector<Entry> room;
    std::span<const Entry> entries;
  };

  struct alignas(64) Scratch {
    Bytes payload;
    std::vector<Entry> unfiltered;
  };

  void read_batch(Step end, const Open& open);
  /// Returns whether it has opened a file.
  bool plan(Portion& portion, Step end, const Open& open);
  void decode(Portion& portion, Scratch& scratch) const;
  std::span<const Entry> without_repeats(std::span<const Entry> entries);
  void forget_batch();

  BlockDecoders& decoders_;
  std::vector<Scratch> scratch_;  // by worker
  Step given_ = 0;                // all up to here were given or skipped
  Entry last_given_;
  bool may_repeat_ = false;
  OpenPiece piece_;   // in which the next batch begins
  Step planned_ = 0;  // all up to here are in the batch, or were given
  std::vector<Portion> batch_;
  std::size_t filled_ = 0;
  std::size_t taken_ = 0;
  std::uint64_t batch_entries_ = 0;  // to decode for the next one
};

}  // namespace spikemux::checkpoint
