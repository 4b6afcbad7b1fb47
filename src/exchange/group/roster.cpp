#include "exchange/group/roster.hpp"

#include <algorithm>
#include <array>
#include <utility>

namespace spikemux::group {
namespace {

/// An epoch is a counter above this many random bits.
constexpr unsigned epoch_random_bits = 24;
/// A greeting, a challenge, its answer and the confirmation.
constexpr std::uint64_t handshake_replies = 3;
/// After so many greetings in vain, only one in so many is sent.
constexpr unsigned slowest_greeting = 4;
/// A rank that is found by knocks asks for about so many calls, and then for one in this time.
constexpr int calls_at_once = 2;
constexpr Duration time_for_a_call = std::chrono::seconds(2);
/// This backlog is above all that streams leave with the transport, so only a peer that has long read nothing
/// reaches it.
std::size_t hopeless_backlog_bytes(const Transport& transport) {
  return transport.can_be_shut_out() ? 64 << 20 : 4 << 20;
}

}  // namespace

Roster::Roster(Transport& transport, Scheduler& scheduler, const CommunicatorOptions& options,
               std::vector<Rank> neighbours, Listener& listener)
    : transport_(transport),
      scheduler_(scheduler),
      listener_(listener),
      run_(options.run),
      launchers_(options.launchers),
      rank_(transport.rank()),
      incarnation_(std::max<Incarnation>(1, static_cast<Incarnation>(mix(scheduler.random())))),
      neighbours_(std::move(neighbours)),
      peers_(transport.machines().processes()) {
  if (launchers_.empty()) launchers_.resize(transport.machines().count());
  if (launchers_.size() != transport.machines().count()) throw UsageError("each machine has one launcher");
  for (const Rank neighbour : neighbours_) peers_[neighbour].is_neighbour = true;
}

void Roster::propose(Epoch floor) {
  const Epoch counter = (std::max(epoch_, floor) >> epoch_random_bits) + 1;
  if (counter >> (64 - epoch_random_bits) != 0) throw Fault("the run has used up its epochs");
  adopt(counter << epoch_random_bits | mix(scheduler_.random()) >> (64 - epoch_random_bits));
}

void Roster::adopt(Epoch epoch) {
  epoch_ = epoch;
  for (Peer& peer : peers_) peer.heard = peer.greeted = false;
  listener_.on_new_epoch();
  for (const Rank neighbour : neighbours_) {
    greet(neighbour, peers_[neighbour].incarnation, knows(neighbour) ? 0 : handshake_replies);
  }
}

void Roster::enter(Epoch floor) {
  if (epoch_ <= std::max(floor, entered_)) propose(floor);
  entered_ = epoch_;
}

bool Roster::is_among(const Launchers& launchers) const {
  return machine() < launchers.size() && launchers[machine()] >= launcher();
}

bool Roster::is_replaced(const RollCall& roll) const {
  if (launcher() != 0 && roll.launchers[machine()] > launcher()) return true;
  if (launcher() != 0 && roll.is_attended) return false;
  // Without numbers, only an epoch that this process has missed shows a successor. One with the same counter
  // as its own last was on a disk that the last join did not see.
  return joined_ != 0 && roll.newest >> epoch_random_bits > joined_ >> epoch_random_bits &&
         std::ranges::count(consents_, roll.newest) == 0;
}

void Roster::confirm_joined(const Launchers& launchers) {
  if (launcher() != 0) launchers_ = launchers;
  joined_ = epoch_;
  consents_.clear();
  for (Rank rank = 0; rank < peers_.size(); ++rank) {  // those that asked too early
    if (peers_[rank].heard && !is_neighbour(rank)) greet(rank, peers_[rank].incarnation, handshake_replies);
  }
}

std::optional<Message> Roster::screen(Rank from, ByteView bytes) {
  if (from >= peers_.size() || from == rank_) return std::nullopt;
  const std::optional<Message> message = unseal(bytes, run_, from, rank_);
  if (!message) return std::nullopt;
  const Header& header = message->header;
  if (header.kind == Kind::knock) answer_knock(from, header);
  if (header.kind >= Kind::knock) return header.kind == Kind::answer ? message : std::nullopt;
  const bool from_known = header.from == peers_[from].incarnation;

  if (is_outdated(from, *message)) {
    if (header.kind != Kind::dismissal) transmit(from, header.from, Header{.kind = Kind::dismissal}, {});
  } else if (header.kind == Kind::dismissal) {
    if (header.to == incarnation_) listener_.on_dismissal(from);
  } else if (header.kind == Kind::hello) {
    on_hello(from, header, ByteReader(message->payload).get<Hello>());
  } else if (!from_known || header.to != incarnation_) {
    greet_once(from, header.from);
  } else {
    hear(from, header.epoch);
    if (header.epoch != epoch_) greet_once(from, header.from);
    if (header.epoch == epoch_ && is_of_stream(header.kind) && !is_partner(from)) {
      peers_[from].joined = epoch_;  // or it would send no such thing
      listener_.on_contact(from);
    }
    return message;
  }
  return std::nullopt;
}

// A rank whose link is full stays unheard, and all would find it in turn, which fills its link further.
void Roster::answer_knock(Rank from, const Header& knock) {
  const TimePoint now = scheduler_.now();
  invited_until_ = std::max(invited_until_, now);
  const bool is_free = shares_machine(from) || is_neighbour(from);
  const bool invites =
      knock.expected != 0 && (is_free || invited_until_ - now < calls_at_once * time_for_a_call);
  if (invites && !is_free) invited_until_ += time_for_a_call;
  transmit(from, 0, Header{.expected = invites, .kind = Kind::answer}, {});
}

bool Roster::is_outdated(Rank from, const Message& message) const {
  const Peer& holder = peers_[from];
  const std::uint64_t newest = std::max(holder.launcher, launchers_[transport_.machines().of(from)]);
  if (message.header.from == holder.incarnation) return holder.launcher < newest;
  if (replaced_.contains({from, message.header.from})) return true;
  return message.header.kind == Kind::hello && ByteReader(message.payload).get<Hello>().launcher < newest;
}

void Roster::hear(Rank from, Epoch epoch) {
  Peer& peer = peers_[from];
  const bool may_have_slept =
      !peer.is_neighbour && joined_ != 0 && peer.joined != 0 && peer.joined != joined_;
  if (epoch > epoch_ && !may_have_slept) adopt(epoch);
  if (epoch == epoch_) peer.heard = true;
}

void Roster::on_hello(Rank from, const Header& header, const Hello& hello) {
  Peer& peer = peers_[from];
  const bool for_this_process = header.to == incarnation_;
  const bool was_known = header.from == peer.incarnation;
  const bool was_partner = is_partner(from);
  if (for_this_process && !was_known) consider(from, header, hello);

  const bool accepted = for_this_process && header.from == peer.incarnation;
  if (accepted) {
    peer.joined = std::max(peer.joined, hello.joined);
    hear(from, header.epoch);
    const bool was_joined_by_predecessor = joined_ == 0 && hello.joined == epoch_ && entered_ != epoch_;
    if (was_joined_by_predecessor) propose();
  }
  const bool in_touch = accepted && was_known && hello.holds == incarnation_;
  const bool has_news = !in_touch || header.epoch < epoch_ || hello.replies_left == handshake_replies;
  if (has_news && hello.replies_left > 0) {
    greet(from, header.from, std::min(hello.replies_left, handshake_replies) - 1, hello.holds);
  }
  if (accepted && (!in_touch || is_partner(from) != was_partner)) listener_.on_contact(from);
}

// Decides whether a stranger is now the process of rank `from`. Messages can be late and a paused process can
// wake, so the last to speak need not be the newest.
void Roster::consider(Rank from, const Header& header, const Hello& hello) {
  const Peer& holder = peers_[from];
  if (!knows(from)) return admit(from, header, hello);
  // By naming the holder, a stranger shows that it was alive after that one was admitted.
  const bool names_holder = hello.replaces == holder.incarnation;
  if (!holder.is_neighbour) {
    // A member's neighbours would end the epoch for its successor, but they may all be missing.
    const bool is_member = holder.joined != 0 && holder.joined == epoch_;
    if (!is_member || (names_holder && hello.joined == 0)) admit(from, header, hello);
  } else if (names_holder) {
    replaced_.emplace(from, holder.incarnation);
    admit(from, header, hello);
    propose(header.epoch);
  }
}

void Roster::admit(Rank from, const Header& header, const Hello& hello) {
  peers_[from] = {.incarnation = header.from,
                  .is_neighbour = is_neighbour(from),
                  .joined = hello.joined,
                  .launcher = hello.launcher};
}

void Roster::post(Rank to, Header header, ByteView payload) {
  if (knows(to)) {
    transmit(to, peers_[to].incarnation, header, payload);
  } else {
    introduce(to);
  }
}

void Roster::post(Rank to, Kind kind, ByteView payload) { post(to, Header{.kind = kind}, payload); }

bool Roster::shares_machine(Rank rank) const { return transport_.machines().of(rank) == machine(); }

void Roster::dismiss_siblings() {
  for (const Rank rank : neighbours_) {
    if (shares_machine(rank) && launcher() != 0 && peers_[rank].launcher == launcher())
      post(rank, Kind::dismissal, {});
  }
}

void Roster::on_link(Rank peer) {
  if (peer >= peers_.size() || peer == rank_) return;
  greet(peer, peers_[peer].incarnation, handshake_replies);
  if (knows(peer)) listener_.on_contact(peer);
}

void Roster::repeat_greetings() {
  for (Rank rank = 0; rank < peers_.size(); ++rank) {
    Peer& peer = peers_[rank];
    peer.unheard_for = peer.greeted && !peer.heard ? peer.unheard_for + 1 : 0;
    if (peer.unheard_for > slowest_greeting && peer.unheard_for % slowest_greeting != 1) continue;
    peer.greeted = peer.unheard_for > 0 && is_backed_up(rank);
  }
  for (const Rank neighbour : neighbours_) {
    if (!peers_[neighbour].heard) introduce(neighbour);
  }
}

void Roster::greet_once(Rank to, Incarnation incarnation) {
  if (!std::exchange(peers_[to].greeted, true)) greet(to, incarnation, handshake_replies);
}

void Roster::greet(Rank to, Incarnation incarnation, std::uint64_t replies, Incarnation replaces) {
  const Hello hello{joined_, launcher(), peers_[to].incarnation, replaces, replies};
  transmit(to, incarnation, Header{.kind = Kind::hello}, bytes_of(hello));
}

void Roster::transmit(Rank to, Incarnation incarnation, Header header, ByteView payload) {
  if (header.kind > Kind::last_fragment && transport_.backlog(to) > hopeless_backlog_bytes(transport_))
    return;
  header.run = run_;
  header.epoch = epoch_;
  header.from = incarnation_;
  header.to = incarnation;
  const std::array parts{seal(header, payload, rank_, to), payload};
  header.kind >= Kind::knock ? transport_.send_datagram(to, parts[0]) : transport_.send(to, parts);
}

}  // namespace spikemux::group
