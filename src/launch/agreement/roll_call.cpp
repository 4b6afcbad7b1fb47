#include "launch/agreement/roll_call.hpp"

#include <algorithm>
#include <utility>

namespace spikemux::launch {
namespace {

/// For so many beats after its last card, a host counts as present.
constexpr std::uint32_t beats_present = 4;
/// A host that answers every call has sent a card within so many.
constexpr std::uint32_t beats_answering = 2;
/// A host that reads nothing gets no more cards.
constexpr std::size_t most_backlog_bytes = 64 << 10;

void count_up(std::uint32_t& count) { count += count < ~0U ? 1 : 0; }

/// Whether `card` shows that the run has gone on without `host`. A generation that has not yet run may still
/// fail and need the host, unless its ranks hang. A host that is just starting is taken back if the others
/// are too.
bool evicts(const Card& card, Machine host, const Card& its_card) {
  const Generation& theirs = its_card.is_fit ? card.history.ran : card.history.latest();
  if (contains(theirs.hosts, host) || theirs.number < its_card.history.latest().number) return false;
  if (its_card.run != 0 && its_card.run != card.run) return false;
  return its_card.terms || (card.terms && card.history.entered.empty());
}

/// A history of another run counts for nothing.
History history_in(std::uint64_t run, const Card& card, Machine hosts) {
  return card.run == run ? card.history : History::blank(hosts);
}

}  // namespace

RollCall::RollCall(Transport& transport, Scheduler& scheduler, Card own, std::optional<Duration> evict_after,
                   Clerk clerk)
    : transport_(transport),
      scheduler_(scheduler),
      self_(transport.rank()),
      hosts_(transport.machines().processes()),
      own_(std::move(own)),
      evict_after_(evict_after),
      clerk_(std::move(clerk)),
      silences_(hosts_),
      next_beat_(scheduler.now()) {}

void RollCall::wait() { transport_.wait(std::max(next_beat_ - scheduler_.now(), Duration()), false); }

void RollCall::turn() {
  transport_.poll(*this);
  const HostSet senders = std::exchange(unread_, {});
  for (const Machine from : senders) consider(cards_.at(from));
  const bool is_beat = scheduler_.now() >= next_beat_;
  if (is_beat) make_calls();
  const std::optional<Machine> led_by = leader();
  if (led_by == self_ && is_active() && (is_beat || !own_.terms)) lead();
  if (led_by && led_by != self_) own_.missing = cards_.at(*led_by).missing;
  for (const Machine from : senders) {
    if (std::exchange(cards_.at(from).wants_answer, false)) tell(from);
  }
}

void RollCall::report(const Ranks& ranks) {
  is_held_up_ = ranks.are_held_up || !ranks.are_fit;
  own_.is_fit = ranks.are_fit;
  History& history = own_.history;
  if (!ranks.have_joined || (history.votes && history.entered.empty())) return;
  history = {.ran = history.latest(), .votes = true};
  clerk_.store(own_);
}

void RollCall::set_holdings(Bytes holdings) {
  own_.holdings = std::move(holdings);
  tell_all_present();
}

void RollCall::request_stop() {
  if (!std::exchange(own_.wants_stop, true)) tell_all_present();
}

void RollCall::object(std::string reason) {
  own_.objection = std::move(reason);
  tell_all_present();
}

void RollCall::call(Machine host) { tell(host, true); }

void RollCall::on_message(Rank from, ByteView message) {
  std::optional<Card> card = Card::decode(message, hosts_, scheduler_.now());
  if (!card) return clerk_.on_other_message ? clerk_.on_other_message(from, message) : void();
  Card& known = cards_[from];
  if (!card->objection.empty() && card->objection != known.objection && clerk_.on_objection) {
    clerk_.on_objection(from, card->objection);
  }
  Silence& silence = silences_[from];
  if (card->wants_answer) silence.since_call = 0;
  silence.since_card = 0;
  // A newcomer's card is answered even if it is itself an answer, since it needs the terms.
  card->wants_answer |= known.wants_answer || (own_.terms && !card->terms && card->objection.empty());
  known = std::move(*card);
  if (is_present(from)) silence.unanswered_calls = 0;
  unread_.push_back(from);
}

void RollCall::on_link(Rank peer) {
  if (is_active() || !own_.objection.empty()) tell(peer, own_.objection.empty());
}

void RollCall::consider(const Card& card) {
  if (!card.objection.empty() || !own_.objection.empty()) return;
  if (card.wants_stop && !card.terms && !own_.terms) request_stop();
  is_evicted_ |= evicts(card, self_, own_);
  if (is_evicted_ || !card.terms || !contains(card.history.latest().hosts, self_)) return;
  if (own_.terms ? own_.terms->digest != card.terms->digest : card.terms->body.empty()) return;
  History history = history_in(card.run, own_, hosts_);
  if (!history.follow(card.history, self_)) return;
  if (!own_.terms && clerk_.check) clerk_.check(*card.terms);
  enter(history, own_.terms ? *own_.terms : *card.terms);
}

void RollCall::lead() {
  std::map<Machine, const Card*> present;
  const Card* settled = nullptr;  // in the highest generation
  own_.missing.clear();
  for (Machine host = 0; host < hosts_; ++host) {
    if (!is_present(host)) {
      own_.missing.push_back(host);
      continue;
    }
    const Card* card = present[host] = host == self_ ? &own_ : &cards_.at(host);
    if (card->terms && (settled == nullptr || card->history.latest() > settled->history.latest()))
      settled = card;
  }
  if (settled != nullptr && can_run(*settled, present)) return;
  if (!std::ranges::all_of(own_.missing, [&](Machine host) { return is_silent(host); })) return;
  // A host that fell silent just after the missing ones still counts as present, and must not make a
  // majority.
  const auto answers = [&](const auto& entry) {
    return entry.first == self_ || silences_[entry.first].since_card <= beats_answering;
  };
  if (!own_.missing.empty() && !std::ranges::all_of(present, answers)) return;

  Terms terms = own_.terms ? *own_.terms : settled != nullptr ? *settled->terms : clerk_.draft(present);
  if (settled == nullptr) terms.drafted = scheduler_.now();
  if (terms.body.empty()) return;  // it comes with the next card
  History proposal = History::blank(hosts_);
  Generation next;
  for (const auto& [host, card] : present) {
    const History history = history_in(terms.run, *card, hosts_);
    proposal.learn_that_it_ran(history.ran);
    next.number = std::max(next.number, history.latest().number + 1);
    next.hosts.push_back(host);
    if (history.votes) next.voters.push_back(host);
  }
  const bool is_unchanged = next.hosts == proposal.ran.hosts && next.number == proposal.ran.number + 1;
  if (!is_unchanged) proposal.entered.push_back(next);

  const auto may_follow = [&](const auto& entry) {
    return history_in(terms.run, *entry.second, hosts_).follow(proposal, entry.first);
  };
  if (!std::ranges::all_of(present, may_follow)) return;
  if (settled != nullptr && !own_.terms && clerk_.check) clerk_.check(terms);
  History history = history_in(terms.run, own_, hosts_);
  history.follow(proposal, self_);
  enter(history, terms);
  tell_all_present();
}

/// Whether the generation that `settled` works in may yet run.
bool RollCall::can_run(const Card& settled, const std::map<Machine, const Card*>& present) const {
  return std::ranges::all_of(settled.history.latest().hosts, [&](Machine host) {
    const auto card = present.find(host);
    if (card == present.end()) return !is_silent(host);
    return history_in(settled.run, *card->second, hosts_).follow(settled.history, host);
  });
}

void RollCall::make_calls() {
  next_beat_ = scheduler_.now() + beat;
  const std::optional<Machine> led_by = leader();
  const bool searches = is_active() && led_by.value_or(self_) == self_;
  // Widening the search for a lower host step by step keeps a thousand members from all calling each other.
  const Machine wider = own_.terms && reach_ >= self_ ? hosts_ : std::clamp<Machine>(4 * reach_, 2, hosts_);
  reach_ = searches ? wider : 0;
  for (Machine host = 0; host < hosts_; ++host) {
    Silence& silence = silences_[host];
    if (host != self_ && (host < reach_ || (is_active() && host == led_by))) {
      if (host == led_by || silence.since_call > 1) call(host);
      count_up(silence.unanswered_calls);
    } else if (std::exchange(silence.unanswered_calls, 0) > beats_present) {
      transport_.hang_up(host);
    }
    count_up(silence.since_card);
    count_up(silence.since_call);
  }
}

void RollCall::enter(const History& history, const Terms& terms) {
  if (own_.terms && history == own_.history) return;
  own_.history = history;
  own_.run = terms.run;
  own_.terms = Terms(terms);
  clerk_.store(own_);
}

void RollCall::tell(Machine host, bool wants_answer) {
  if (transport_.backlog(host) > most_backlog_bytes) return;
  const auto known = cards_.find(host);
  own_.wants_answer = wants_answer;
  const bool is_newcomer = known != cards_.end() && !known->second.terms;
  if (is_newcomer && clerk_.refresh) clerk_.refresh(own_);
  const Bytes message = own_.encode(hosts_, scheduler_.now(), is_newcomer);
  const ByteView part = message;
  transport_.send(host, {&part, 1});
}

void RollCall::tell_all_present() {
  for (const auto& [host, card] : cards_) {
    if (silences_[host].since_card <= beats_present) tell(host);
  }
}

/// A call from a higher host makes a member lead or look further down, so calls cannot keep each other going.
bool RollCall::is_active() const {
  if (is_evicted_ || !own_.objection.empty()) return false;
  if (!own_.terms) return true;
  const auto has_called = [](const Silence& silence) { return silence.since_call <= beats_present; };
  return evict_after_ && (is_held_up_ || std::any_of(silences_.begin() + self_, silences_.end(), has_called));
}

bool RollCall::is_present(Machine host) const {
  if (host == self_) return own_.is_fit;
  if (silences_[host].since_card > beats_present) return false;
  const Card& card = cards_.at(host);
  return card.is_fit && card.objection.empty() && !evicts(own_, host, card);
}

bool RollCall::is_silent(Machine host) const {
  const std::uint32_t calls = silences_[host].unanswered_calls;
  return evict_after_ && calls > beats_present && (calls - 1) * beat >= *evict_after_;
}

std::optional<Machine> RollCall::leader() const {
  for (Machine host = 0; host < hosts_; ++host) {
    if (is_present(host)) return host;
  }
  return {};
}

}  // namespace spikemux::launch
