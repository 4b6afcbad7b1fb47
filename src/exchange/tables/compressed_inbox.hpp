// Compression::on and automatic. An entry names its source, and the receiver looks up the rows.
#pragma once

#include <array>
#include <atomic>

#include "exchange/tables/inbox.hpp"

namespace spikemux::tables {

/// All but how the workers divide the work.
class CompressedInbox : public Inbox {
 public:
  CompressedInbox(const Tables& tables, SpikeRouter& router, const ExchangeOptions& options,
                  Workers& workers);

  void connect() override;
  void clear() override;
  void begin(Interval interval, std::span<const Spike> fired, Ballot ballot) override;
  void admit() override;
  std::size_t parts() const override { return admitted_.load(); }
  bool fills_parts(unsigned parts) const override {
    return static_cast<double>(last_spikes_.load(std::memory_order_relaxed)) >= parts * fewest_early_spikes_;
  }
  void prefetch_for_begin() const override;
  void prefetch_for_gather(Worker worker) const override;
  void rewind(Worker worker) override;
  bool has_unread(Worker worker) const override { return readers_[worker].part < admitted_.load(); }
  bool gather(Worker worker, Batcher& batcher) override;
  std::uint64_t entries() const override;
  std::size_t table_bytes() const override { return 0; }
  std::size_t buffer_bytes() const override;

 protected:
  /// Blocks that were admitted together.
  struct Part {
    std::size_t first_block = 0;
    std::size_t blocks = 0;
    std::size_t spikes = 0;  ///< Unwanted ones too.
    /// The unpacked spikes, if all workers read them. Each list holds whole blocks.
    std::vector<std::vector<Spike>> lists;
    std::vector<std::size_t> claim_starts;
    alignas(64) std::atomic<std::size_t> next_claim = 0;
    alignas(64) std::atomic<std::size_t> next_list = 0;  ///< To be unpacked.
    std::atomic<std::size_t> ready_lists = 0;
  };

  /// The cache lines that lead to a part's first spikes, and some with those.
  using Lines = std::array<const void*, 7>;

  struct alignas(64) Reader {
    std::size_t part = 0;
    std::size_t claims = 0;  ///< That it has made in this part.
    std::size_t slice = 0;   ///< See next_slice().
    std::span<const Spike> unread;
    TypeRange types;  ///< Those to deliver them to.
    std::vector<Spike> scratch;
    std::vector<std::size_t> bucket_starts;
    std::uint64_t entries = 0;  ///< That it unpacked itself.
    Lines first_lines{};        ///< Of the first part, when it last read its lists.
  };

  /// Prepares a part for claim(), before any worker sees it.
  virtual void divide(Part& part) = 0;
  /// Gives the worker more unread spikes of the part, or perhaps none. False once there are no more.
  virtual bool claim(Worker worker, Part& part) = 0;
  /// Brings a list that was just unpacked into the best order for reading.
  virtual void order(std::vector<Spike>& /*list*/, Reader& /*reader*/) const {}

  /// For divide(): has the part unpacked into lists by at most so many workers. A single list is made at
  /// once.
  void plan_lists(Part& part, std::size_t workers);
  /// Gives the reader the next stretch of the part's lists, once they are made, and helps to make them. It
  /// goes through all lists side by side, which roughly keeps their order. False at the end.
  bool next_slice(Part& part, Reader& reader);
  /// Replaces `spikes` by those of the blocks from `first` up to `end`.
  void unpack(std::size_t first, std::size_t end, std::vector<Spike>& spikes, Reader& reader) const;

  std::uint64_t sources() const { return sources_; }

  const Tables& tables_;
  SpikeRouter& router_;
  std::vector<Reader> readers_;  // by worker

  Interval interval() const { return interval_; }

 private:
  /// For a part with lists.
  static Lines lines_of(const Part& part);
  void make_lists(Part& part, Reader& reader);

  std::size_t spikes_per_lookup_;
  std::uint64_t sources_;
  double fewest_early_spikes_;
  Workers& workers_;
  std::vector<std::unique_ptr<Part>> parts_;  // room for one for each process, so that readers see no move

  alignas(64) std::atomic<std::size_t> admitted_ = 0;  // of `parts_`
  std::atomic<std::size_t> last_spikes_ = 0;           // of the last complete exchange
  Interval interval_;
  Reader admitter_;  // for the thread that admits
  std::size_t admitted_blocks_ = 0;
  std::size_t counted_blocks_ = 0;
  std::size_t admitted_spikes_ = 0;
  std::size_t counted_spikes_ = 0;
};

/// For tables that each worker has for itself.
std::unique_ptr<Inbox> make_broadcast_inbox(const Tables& tables, SpikeRouter& router,
                                            const ExchangeOptions& options, Workers& workers);
/// For one table that several workers share.
std::unique_ptr<Inbox> make_shared_out_inbox(const Tables& tables, SpikeRouter& router,
                                             const ExchangeOptions& options, Workers& workers);

}  // namespace spikemux::tables
