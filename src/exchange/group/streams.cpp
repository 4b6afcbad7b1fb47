#include "exchange/group/streams.hpp"

namespace spikemux::group {
namespace {

struct Pace {
  std::size_t fragment_bytes;
  std::size_t window_bytes;   // sent and not acknowledged
  std::size_t backlog_bytes;  // left with the transport
  std::size_t ack_bytes;      // received before an ack goes by itself
};

// Background channels share each link with spike frames, which queue behind whatever is under way.
constexpr Pace foreground{256 << 10, 4 << 20, 1 << 20, 1 << 20};
constexpr Pace background{64 << 10, 512 << 10, 0, 128 << 10};
// A checkpoint's copy has a window of its own, which is small only while spike frames flow.
constexpr Pace copying{64 << 10, 4 << 20, 0, 128 << 10};

constexpr unsigned eager_queries = 2;
constexpr unsigned calls_between_late_queries = 8;

const Pace& pace_of(StreamId stream) {
  const Channel channel = channel_of(stream);
  if (channel == Channel::main) return foreground;
  return channel == Channel::checkpoint || channel == checkpoint_channel ? copying : background;
}

/// What a fragment counts for in all limits. The excess bounds how many small ones are kept.
std::size_t weight_of(ByteView fragment) { return fragment.size() + 1024; }

}  // namespace

Streams::Streams(Transport& transport, Roster& roster)
    : transport_(transport),
      roster_(roster),
      holds_back_(!transport.can_be_shut_out()),
      peers_(transport.machines().processes()) {}

Streams::Peer& Streams::add_peer(Rank rank) {
  active_.push_back(rank);
  peers_[rank] = std::make_unique<Peer>();
  return *peers_[rank];
}

void Streams::reset() {
  for (const Rank rank : active_) peers_[rank].reset();
  active_.clear();
  congested_.clear();
}

bool Streams::push(Rank to, StreamId stream, ByteView& message) {
  const std::size_t longest = std::min(pace_of(stream).fragment_bytes, window_of(to, stream) / 2);
  const ByteView fragment = message.first(std::min(message.size(), longest));
  message = message.subspan(fragment.size());
  Outgoing& out = peer(to).out[stream];
  out.messages += message.empty() ? 1 : 0;
  if (to == roster_.rank()) return append(peer(to).in[stream], fragment, message.empty());

  out.kept.push({pool_.copy_of(fragment), message.empty()});
  out.kept_bytes += weight_of(fragment);
  transmit(to, stream);
  return message.empty();
}

std::size_t Streams::window_of(Rank to, StreamId stream) {
  const bool adapts = channel_of(stream) != Channel::main && holds_back_ && !roster_.shares_machine(to);
  return adapts ? peer(to).out[stream].window.bytes() : pace_of(stream).window_bytes;
}

bool Streams::is_window_full(Rank to, StreamId stream) {
  const Outgoing& out = peer(to).out[stream];
  return out.sent < out.kept.size() && out.sent_bytes >= window_of(to, stream);
}

void Streams::transmit(Rank to, StreamId stream) {
  Outgoing& out = peer(to).out[stream];
  if (out.sent == out.kept.size()) return;
  if (!roster_.is_partner(to)) return roster_.introduce(to);

  const Pace& pace = pace_of(stream);
  std::size_t backlog = transport_.backlog(to);
  while (out.sent < out.kept.size()) {
    if (holds_back_ && (is_window_full(to, stream) || backlog > pace.backlog_bytes)) break;
    const Fragment& fragment = out.kept[out.sent];
    post(to, stream, fragment.is_last ? Kind::last_fragment : Kind::fragment, fragment.bytes);
    ++out.sent;
    out.sent_bytes += weight_of(fragment.bytes);
    if (stream == spike_stream) {
      ++traffic_.messages_sent;
      traffic_.bytes_sent += header_bytes + fragment.bytes.size();
    }
    backlog = transport_.backlog(to);
  }
  // So little would get no ack by itself.
  if (is_window_full(to, stream) && out.sent_bytes < pace.ack_bytes &&
      !std::exchange(out.has_asked_for_room, true))
    post(to, stream, Kind::query);
  if (backlog > 0 || out.sent < out.kept.size()) note_congestion(to);
}

void Streams::note_congestion(Rank to) {
  if (!std::exchange(peer(to).congested, true)) congested_.push_back(to);
}

void Streams::flush() {
  if (congested_.empty()) return;
  flushing_.clear();
  flushing_.swap(congested_);
  for (const Rank to : flushing_) {
    peer(to).congested = false;
    transmit(to, spike_stream);
    for (StreamId stream = 0; stream < spike_stream; ++stream) transmit(to, stream);
    if (transport_.backlog(to) > 0) note_congestion(to);
  }
}

void Streams::post(Rank to, StreamId stream, Kind kind, ByteView payload) {
  if (!roster_.is_partner(to)) return roster_.introduce(to);
  Peer& state = peer(to);
  Header header;
  header.kind = kind;
  header.stream = stream;
  header.sequence = state.out[stream].first + static_cast<Sequence>(state.out[stream].sent);
  header.expected = state.in[stream].expected;
  state.in[stream].unacknowledged_bytes = 0;
  roster_.post(to, header, payload);
}

std::vector<Bytes> Streams::take(Rank from, StreamId stream, Bytes& first) {
  Incoming& in = peers_[from]->in[stream];
  --in.messages;
  ++in.taken_messages;
  Fragment fragment = in.fragments.pop();
  pool_.recycle(std::exchange(first, std::move(fragment.bytes)));
  std::vector<Bytes> others;
  while (!fragment.is_last) {
    fragment = in.fragments.pop();
    others.push_back(std::move(fragment.bytes));
  }
  return others;
}

std::vector<MessageCounts> Streams::message_counts(StreamId stream) const {
  std::vector<MessageCounts> counts;
  counts.reserve(active_.size());
  for (const Rank rank : active_)
    counts.push_back({rank, peers_[rank]->out[stream].messages, peers_[rank]->in[stream].taken_messages});
  return counts;
}

bool Streams::on_message(Rank from, const Message& message) {
  const Header& header = message.header;
  Outgoing& out = peer(from).out[header.stream];
  const std::size_t filled = is_window_full(from, header.stream) ? out.sent_bytes : 0;
  const bool made_room = release(out, header.expected);
  if (filled > out.sent_bytes) out.window.widen(filled - out.sent_bytes, pace_of(header.stream).window_bytes);
  bool completed = false;

  if (header.kind == Kind::gap && header.expected == out.first) {
    out.sent = out.sent_bytes = 0;
    out.has_asked_for_room = false;
  } else if (header.kind == Kind::query) {
    const bool lost = is_after(header.sequence, peer(from).in[header.stream].expected);
    post(from, header.stream, lost ? Kind::gap : Kind::ack);
  } else if (header.kind <= Kind::last_fragment) {
    completed = on_fragment(from, message);
  }
  transmit(from, header.stream);
  return completed || made_room;
}

// Drops the fragments before `expected`. Returns whether that ended the stream's being full.
bool Streams::release(Outgoing& out, Sequence expected) {
  if (expected - out.first > out.kept.size()) return false;
  const bool was_full = out.kept_bytes > max_kept_bytes;
  for (; out.first != expected; ++out.first) {
    Fragment fragment = out.kept.pop();
    out.kept_bytes -= weight_of(fragment.bytes);
    if (out.sent > 0) {
      --out.sent;
      out.sent_bytes -= weight_of(fragment.bytes);
    }
    out.age = out.queries = 0;
    out.has_asked_for_room = false;
    pool_.recycle(std::move(fragment.bytes));
  }
  return was_full && out.kept_bytes <= max_kept_bytes;
}

bool Streams::on_fragment(Rank from, const Message& message) {
  const Header& header = message.header;
  Incoming& in = peer(from).in[header.stream];
  if (is_after(header.sequence, in.expected)) {
    if (!std::exchange(in.gap_reported, true)) post(from, header.stream, Kind::gap);
    return false;
  }
  bool completed = false;
  if (header.sequence == in.expected) {
    ++in.expected;
    in.gap_reported = false;
    completed = append(in, message.payload, header.kind == Kind::last_fragment);
  }
  in.unacknowledged_bytes += weight_of(message.payload);  // duplicates fill the sender's window too
  if (in.unacknowledged_bytes >= pace_of(header.stream).ack_bytes) post(from, header.stream, Kind::ack);
  return completed;
}

bool Streams::append(Incoming& in, ByteView fragment, bool is_last) {
  in.fragments.push({pool_.copy_of(fragment), is_last});
  in.messages += is_last;
  return is_last;
}

void Streams::rewind(Rank to) {
  if (!peers_[to]) return;
  for (StreamId stream = 0; stream < stream_count; ++stream) {
    Outgoing& out = peers_[to]->out[stream];
    out.sent = out.sent_bytes = 0;
    out.has_asked_for_room = false;
    peers_[to]->in[stream].gap_reported = false;
    transmit(to, stream);
  }
}

void Streams::query_overdue(unsigned patience) {
  for (const Rank to : active_) {
    for (StreamId stream = 0; stream < stream_count; ++stream) {
      Outgoing& out = peers_[to]->out[stream];
      const auto unsent = static_cast<Sequence>(out.first + out.sent);
      out.window.on_period(out.first, is_window_full(to, stream) ? std::optional(unsent) : std::nullopt);
      if (out.kept.empty() || ++out.age <= patience) continue;
      if (out.queries >= eager_queries && out.age % calls_between_late_queries != 0) continue;
      ++out.queries;
      if (!roster_.is_backed_up(to)) post(to, stream, Kind::query);
    }
  }
}

void Streams::query(Rank to) {
  if (!peers_[to]) return;
  for (StreamId stream = 0; stream < stream_count; ++stream) {
    if (!peers_[to]->out[stream].kept.empty()) post(to, stream, Kind::query);
  }
}

std::vector<Rank> Streams::unresponsive() const {
  std::vector<Rank> ranks;
  for (const Rank rank : active_) {
    const auto& streams = peers_[rank]->out;
    const auto was_asked = [](const Outgoing& out) { return out.queries >= eager_queries; };
    if (std::any_of(streams.begin(), streams.end(), was_asked)) ranks.push_back(rank);
  }
  return ranks;
}

}  // namespace spikemux::group
