// One pass through a plan's stages, which goes on whenever it is called and need not block.
#pragma once

#include <vector>

#include "exchange/group/member.hpp"

namespace spikemux::group {

/// A stage's messages leave once those of all earlier stages have come. Messages are read in the order in
/// which they come, whatever their stage. No peer may have two transfers in a round.
class Round {
 public:
  class Content {
   public:
    virtual ~Content() = default;
    virtual void send(std::size_t stage) = 0;
    /// `message` stays in place until the next round. Returns how many of the transfer's origins it brings.
    virtual std::uint32_t read(const Transfer& transfer, ByteView message) = 0;
  };

  /// Keeps the reference to `plan`.
  Round(Member& member, StreamId stream, const RoutePlan& plan);

  /// Sends what depends on no message.
  void begin(Content& content);
  bool is_complete() const { return missing_.empty(); }
  std::span<const Transfer> missing() const { return missing_; }
  /// Whether relay() has something to do. With `wait` it blocks until then.
  bool look(bool wait);
  /// Reads the messages that have come, and sends those that had to wait for them.
  void relay();

  std::size_t buffer_bytes() const;

 private:
  void strike_off(std::size_t index);
  void send_due();

  Member& member_;
  StreamId stream_;
  const RoutePlan& plan_;
  Trace* trace_;                    // or null
  std::vector<Transfer> receives_;  // by stage
  std::vector<std::size_t> stage_sizes_;
  std::vector<Bytes> messages_;                 // as they came, and spare ones
  std::size_t taken_ = 0;                       // of `messages_`
  std::vector<Transfer> missing_;               // by stage
  std::vector<std::uint32_t> origins_to_come_;  // for each of `missing_`
  std::vector<std::size_t> lacking_;            // by stage: how many of `missing_` are its own
  std::size_t sent_stages_ = 0;
  Content* content_ = nullptr;
};

}  // namespace spikemux::group
