// Compression::on and automatic. An entry names its source, and the receiver looks up the rows.
#pragma once

#include "exchange/tables/inbox.hpp"

namespace spikemux::tables {

/// All but how the workers divide the work.
class CompressedInbox : public Inbox {
 public:
  CompressedInbox(const Tables& tables, SpikeRouter& router, const ExchangeOptions& options,
                  Workers& workers);

  void connect() override;
  Ballot exchange(Interval interval, std::span<const Spike> fired, Ballot ballot,
                  const SpikeRouter::IdleWork& idle, const std::function<void()>& early) override;
  bool gather(Worker worker, Batcher& batcher) override;
  std::uint64_t entries() const override;
  std::size_t table_bytes() const override { return 0; }
  std::size_t buffer_bytes() const override;

 protected:
  struct alignas(64) Reader {
    std::span<const Spike> unread;
    TypeRange types;  ///< Those to deliver them to.
    std::vector<Spike> unpacked;
    bool has_claimed = false;
    std::uint64_t entries = 0;  ///< That it unpacked itself.
  };

  /// Gives the worker more unread spikes, or perhaps none. False once there are no more.
  virtual bool claim(Worker worker) = 0;
  /// Makes the router's blocks what the workers will read.
  virtual void take_blocks() = 0;

  std::uint64_t sources() const { return sources_; }

  std::size_t packed_spikes() const;
  void unpack_blocks();

  const Tables& tables_;
  SpikeRouter& router_;
  std::vector<Spike> received_;
  std::vector<Reader> readers_;  // by worker
  Interval interval_;

 private:
  std::uint64_t entries_ = 0;
  std::size_t spikes_per_lookup_;
  std::uint64_t sources_;
  double fewest_early_spikes_;
  Workers& workers_;
};

/// For tables that each worker has for itself.
std::unique_ptr<Inbox> make_broadcast_inbox(const Tables& tables, SpikeRouter& router,
                                            const ExchangeOptions& options, Workers& workers);
/// For one table that several workers share.
std::unique_ptr<Inbox> make_shared_out_inbox(const Tables& tables, SpikeRouter& router,
                                             const ExchangeOptions& options, Workers& workers);

}  // namespace spikemux::tables
