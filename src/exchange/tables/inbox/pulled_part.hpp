// For a process with subscriptions: all spikes of an exchange in one array, by source and then by step.
//
// The workers that ask first make it together. Each unpacks some of the blocks into a list, and sorts that
// into bands of sources. The lists' counts tell where each band lies in the array, so each band is then
// sorted straight into its place. The library's tables read the same array, so nothing is unpacked twice.
#pragma once

#include <atomic>

#include "exchange/tables/inbox/part.hpp"

namespace spikemux {

struct alignas(64) PulledSpikes::Index {
  /// Numbers the sources in order, but leaves out long stretches that are not heard. So buckets of equally
  /// many keys get about equally many spikes.
  struct Keys {
    std::uint32_t of_heard(SourceId source) const {
      return chunk_starts[source >> chunk_bits] + (source & ((1U << chunk_bits) - 1));
    }
    /// One that is not heard has the key of the next that is.
    std::uint32_t of_any(SourceId source) const {
      return std::min(of_heard(source), chunk_starts[(source >> chunk_bits) + 1]);
    }

    const std::uint32_t* chunk_starts = nullptr;
    unsigned chunk_bits = 0;
  };

  const Spike* first_from(SourceId source) const;

  Keys keys;
  unsigned bucket_bits = 0;  ///< Of a key.
  std::size_t buckets = 0;
  std::vector<Spike> spikes;        ///< Any that lie beyond the last bucket are spare.
  std::vector<std::size_t> starts;  ///< Of each bucket, and the end.
};

namespace tables {

class PulledPart final : public AdmittedPart {
 public:
  /// `heard` ascend, and hold every source whose spikes come.
  PulledPart(const Tables& tables, const SpikeRouter& router, std::uint64_t sources,
             std::span<const SourceRange> heard);

  /// The array of the call before stays as it is.
  void divide(const Blocks& blocks, InboxReader& admitter) override;
  bool next_slice(InboxReader& reader) override;
  std::size_t bytes() const override;

  /// Helps to make the array, and returns once it is whole.
  const PulledSpikes::Index& make(InboxReader& reader);

 private:
  struct alignas(64) List {
    std::vector<Spike> spikes;
    std::vector<std::size_t> starts;  ///< Of each band, and the end.
  };

  std::size_t jobs() const { return lists_.size() + bands_; }
  void await_jobs(std::size_t count) const;
  void make_list(std::size_t index, InboxReader& reader);
  void make_band(std::size_t band, InboxReader& reader);
  /// Sorts the band's `spikes` into the array from `start` on.
  void fill(std::size_t band, std::span<const Spike> spikes, std::size_t start, InboxReader& reader) const;

  const Tables& tables_;
  const SpikeRouter& router_;
  std::vector<std::uint32_t> chunk_starts_;
  std::array<PulledSpikes::Index, 2> indices_;  // of this exchange, and of the one before
  Blocks blocks_;
  FirstFailure failure_;

  alignas(64) std::atomic<bool> is_made_ = false;
  PulledSpikes::Index* index_ = indices_.data();

  alignas(64) std::vector<List> lists_;
  std::size_t bands_ = 0;
  unsigned band_bits_ = 0;  // of a bucket's number
  alignas(64) std::atomic<std::size_t> next_job_ = 0;
  alignas(64) std::atomic<std::size_t> done_jobs_ = 0;
  alignas(64) std::atomic<std::size_t> next_claim_ = 0;
};

}  // namespace tables
}  // namespace spikemux
