// The messages that communicators send each other.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "exchange/group/life_signs.hpp"
#include "spikemux/communicator.hpp"
#include "spikemux/digest.hpp"

namespace spikemux::group {

inline constexpr std::uint8_t protocol_version = 9;

/// One start of a rank's process. Random, and never 0, which stands for "unknown".
using Incarnation = std::uint32_t;
using Sequence = std::uint32_t;  ///< Wraps.

/// The channels of run()'s background tasks, after the application's.
inline constexpr Channel checkpoint_channel{3};
inline constexpr Channel record_channel{4};

/// An independent ordered stream to each peer: two for each channel, and one for spike frames.
using StreamId = std::uint8_t;
inline constexpr std::size_t channel_count = 5;
inline constexpr StreamId spike_stream = 2 * channel_count;
inline constexpr StreamId stream_count = spike_stream + 1;

constexpr std::size_t index_of(Channel channel) { return static_cast<std::size_t>(channel); }
constexpr StreamId message_stream(Channel channel) { return static_cast<StreamId>(2 * index_of(channel)); }
constexpr StreamId collective_stream(Channel channel) { return message_stream(channel) + 1; }
constexpr Channel channel_of(StreamId stream) {
  return stream == spike_stream ? Channel::main : static_cast<Channel>(stream / 2);
}

enum class Kind : std::uint8_t {
  fragment,       ///< A piece of a message, but not its last.
  last_fragment,  ///< The last or only piece.
  query,          ///< Asks for an ack or a gap. `sequence` is the next that the sender will use.
  ack,
  gap,  ///< An ack which says that the next fragment was lost.
  hello,
  dismissal,  ///< The receiver has been replaced.
  status,
  verdict,
  receipt,  ///< A long message of the receiver keeps arriving, so its probes may only be queued.
  knock,    ///< A datagram, like its answer. Neither needs or makes an acquaintance.
  answer,
};

constexpr bool is_after(Sequence a, Sequence b) { return static_cast<std::int32_t>(a - b) > 0; }
constexpr bool is_of_stream(Kind kind) { return kind <= Kind::gap; }

struct Header {
  Digest checksum = 0;  ///< Of both ranks and all that follows.
  std::uint64_t run = 0;
  Epoch epoch = 0;
  Incarnation from = 0;
  Incarnation to = 0;
  Sequence sequence = 0;
  /// Acknowledges all earlier fragments of the stream's opposite direction. In a knock, 1 offers a call, and
  /// in its answer, 1 asks for that.
  Sequence expected = 0;
  Kind kind = Kind::fragment;
  StreamId stream = 0;
  std::uint8_t version = protocol_version;
};

inline constexpr std::size_t header_bytes = offsetof(Header, version) + 1;
static_assert(header_bytes == 43);

struct Message {
  Header header;
  ByteView payload;
};

/// Sets the checksum, and returns the bytes that go before the payload.
ByteView seal(Header& header, ByteView payload, Rank from, Rank to);
/// Nothing if the message is damaged, or belongs to another run, version or pair of ranks.
std::optional<Message> unseal(ByteView bytes, std::uint64_t run, Rank from, Rank to);

struct Hello {
  Epoch joined = 0;  ///< The last epoch that the sender was a member of.
  std::uint64_t launcher = 0;
  Incarnation holds = 0;     ///< Whom the sender takes for the receiver's rank.
  Incarnation replaces = 0;  ///< The `holds` of the hello that this one answers.
  std::uint64_t replies_left = 0;
};

struct Status {
  std::uint64_t stamp = 0;  ///< The sender's clock, in nanoseconds. It grows with each status.
  std::uint64_t echo = 0;   ///< The last stamp that the sender got from the receiver.
  Duration echo_held{};     ///< Since it got that.
  Step done_step = 0;
  Step saved_step = 0;
  std::optional<Channel> awaits;  ///< If the sender's stall is a wait for the receiver.
  bool wants_reply = false;
  bool are_signs_complete = false;  ///< The sender has been awake in an alarm until all had got round.
  std::vector<LifeSign> signs;      ///< By rank.
  std::vector<Rank> missing = {};   ///< Those that it is certain of, while its signs are not complete.
  Duration slack{};                 ///< That the sender gives its peers, in whole milliseconds.
};

/// How the run ended.
struct Verdict {
  enum class Cause : std::uint8_t { finished, aborted, timed_out };
  Cause cause = Cause::finished;
  Rank origin = 0;
  std::int32_t code = 0;
  std::vector<Rank> missing;
  std::string reason;
  Launchers launchers = {};  ///< Those that its origin had started or run with.
  // The rest is of the process that passes the verdict on.
  Epoch joined = 0;
  bool wants_reply = false;
};

Bytes encode(const Status& status);
Bytes encode(const Verdict& verdict);
/// Both throw FormatError, also for a rank that is not below `size`.
Status decode_status(ByteView bytes, Rank size);
Verdict decode_verdict(ByteView bytes, Rank size);

}  // namespace spikemux::group
