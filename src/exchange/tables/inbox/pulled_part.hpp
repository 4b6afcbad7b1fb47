// For a process with subscriptions: all spikes of a part in one array, by source and then by step.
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
    /// One that is not heard has the key of the next that is.
    std::uint32_t operator()(SourceId source) const {
      const std::uint32_t* const chunk = chunk_starts + (source >> chunk_bits);
      return std::min(chunk[0] + (source & ((1U << chunk_bits) - 1)), chunk[1]);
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

  /// Does the jobs that need no wait. Returns whether the index is whole.
  bool help(InboxReader& reader);
  const PulledSpikes::Index& index() const { return *index_; }

 private:
  struct alignas(64) List {
    std::vector<Spike> spikes;
    std::vector<std::size_t> starts;  ///< Of each band, and the end.
  };

  /// Jobs that workers claim.
  struct Jobs {
    void reset(std::size_t its_count);

    alignas(64) std::size_t count = 0;
    std::atomic<std::size_t> next = 0;
    alignas(64) std::atomic<std::size_t> done = 0;
  };

  /// Does those that are not yet claimed. Returns whether all are done.
  bool work_on(Jobs& jobs, void (PulledPart::*job)(std::size_t, InboxReader&), InboxReader& reader);
  void make_list(std::size_t index, InboxReader& reader);
  void make_band(std::size_t band, InboxReader& reader);
  /// Sorts the band's `spikes` into the array from `start` on.
  void fill(std::size_t band, std::span<const Spike> spikes, std::size_t start, InboxReader& reader) const;

  const Tables& tables_;
  const SpikeRouter& router_;
  std::vector<std::uint32_t> chunk_starts_;
  std::array<PulledSpikes::Index, 2> indices_;  // of this divide(), and of the one before
  Blocks blocks_;
  FirstFailure failure_;

  alignas(64) bool is_made_at_once_ = false;  // by divide(), since there are few spikes
  PulledSpikes::Index* index_ = indices_.data();

  alignas(64) std::vector<List> lists_;
  std::size_t bands_ = 0;
  unsigned band_bits_ = 0;  // of a bucket's number
  Jobs list_jobs_;
  Jobs band_jobs_;
  alignas(64) std::atomic<std::size_t> next_claim_ = 0;
};

}  // namespace tables
}  // namespace spikemux
