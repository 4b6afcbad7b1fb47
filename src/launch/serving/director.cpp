#include "launch/serving/director.hpp"

#include <fmt/format.h>

#include "launch/folder/files/model_copy.hpp"
#include "launch/folder/files/parting_edit.hpp"

namespace spikemux::launch {
namespace {

/// So often, idle ranks meet. That shows them a lost rank, and that the first still advances.
constexpr std::chrono::milliseconds idle_period(100);

std::vector<Path> logs_in(const Path& copy) { return {copy / sim::change_log_name, sim::spare_log_in(copy)}; }

}  // namespace

Director::Director(const Job& job, Disk& disk, const sim::FoundLog& log, const LogSeal& seal,
                   const LogSeal& answers_seal)
    : folder_(job.folder),
      seal_(seal),
      file_(disk, seal, log, logs_in(model_folder(job.folder))),
      summaries_(disk, job.folder),
      slice_steps_(job.manifest.slice_steps),
      first_goal_(job.model.last_step) {
  if (job.is_served) {
    client_.emplace();
    if (!job.is_temporary) answers_.emplace(disk, answers_seal, folder_, job.manifest.model);
  } else if (first_goal_ < file_.end().last_step) {
    throw InputError(fmt::format(
        "a script has changed this run on its way to {0:.10g} ms, so --duration must be at least {0:.10g}",
        file_.end().last_step * job.model.step_ms));
  } else if (file_.end().goal.is_release()) {
    require_last_changes();
  }
}

void Director::require_last_changes() const {
  if (first_goal_ > file_.end().last_step) require_parting_edit(folder_, file_.read(), file_.end().last_step);
}

void Director::connect(std::optional<ScriptPlace> returns) {
  waiting_.reset();
  has_parted_ = client_ && file_.end().goal.is_release();
  is_returning_ = returns.has_value();
  script_ = returns.value_or(ScriptPlace());
  if (client_) client_->connect();
}

void Director::open_log() {
  file_.renew();
  seal_.set({file_.end()});
  if (answers_) answers_->mend();
  if (client_ && file_.end().entries == 0) file_.append(advance_to(first_goal_).entry());
}

void Director::welcome_back() {
  answers_.value().cut_at(script_);
  if (waiting_ && !has_parted_ && waiting_->verb == Verb::advance) answers_->add({script_});
  open_log();
  const sim::LogPlace place = replay_.value().place();
  replay_.emplace(file_.read(place));
  is_returning_ = false;
}

void Director::receive() {
  waiting_ = client_.value().receive(idle_period);
  if (!waiting_) return;
  script_ = {waiting_->number, waiting_->events_after};
  if (!answers_ || is_returning_) return;
  answers_->cut_at(script_);
  if (answers_->step() < script_.step)
    throw Fault("answers.log and its spare were both damaged while the run went on; run the script again");
  if (waiting_->verb == Verb::advance) answers_->add({script_});
}

Step Director::events_after() {
  if (is_returning_ || (waiting_ && !has_parted_)) return script_.step;
  if (!answers_) return max_step;
  answers_->cut_at(after_all_answers);
  return answers_->step();
}

void Director::rewind(const std::optional<LogShortcut>& to) {
  replay_.emplace(file_.read(to ? to->place : sim::LogPlace()));
  changes_ = to ? to->changes : replay_->place().chain;
  has_released_ = false;
}

std::optional<LogShortcut> Director::shortcut_for(Step step) const {
  if (has_released_) return {};
  return LogShortcut{last_advance_.first, changes_, last_advance_.second, step};
}

std::optional<Digest> Director::changes_until(Step step) const {
  const std::optional<LogShortcut> shortcut = summaries_.find(file_, step);
  sim::KnownLog log = file_.read(shortcut ? shortcut->place : sim::LogPlace());
  const Digest before = shortcut ? shortcut->changes : log.place().chain;
  return sim::digest_of_changes(std::move(log), step, before);
}

void Director::release() {
  if (!file_.end().goal.is_release()) file_.append(sim::Advance::release().entry());
}

Order Director::next(bool stops) {
  open_.reset();
  // A replay waits for the script too, which alone knows the events that it lacks.
  if (client_ && !waiting_ && !file_.end().goal.is_release()) {
    if (!stops && !has_parted_) {
      receive();
      if (!waiting_ && !client_->is_gone()) return {};
    }
    if (!waiting_) waiting_ = part();
    if (!waiting_ && !is_returning_) release();
    if (waiting_ && waiting_->number > file_.end().entries) {
      throw Fault(  // The script still has them, so it may start anew.
          "changes.log and its spare were both damaged while the run went on, so some of the script's "
          "changes are not known; run the script again");
    }
  }
  const sim::LogPlace before = replay_ ? replay_->place() : sim::LogPlace();
  if (std::optional<sim::LogEntry> entry = replay_ ? replay_->next() : std::nullopt) {
    last_advance_ = {before, replay_.value().place()};
    if (entry->kind != sim::EntryKind::advance) changes_ = replay_.value().place().chain;
    has_released_ = replay_.value().place().goal.is_release();
    return {static_cast<Verb>(entry->kind), has_released_ ? max_step : events_after(), 0,
            std::move(entry->body)};
  }
  replay_.reset();
  // Only now, or a log that has lost its end would pass for a whole one before a checkpoint could show that.
  if (!client_ && !file_.end().goal.is_release()) {
    if (std::optional<Order> edit = part()) return take(std::move(*edit));
    require_last_changes();
    release();
  }
  has_released_ = file_.end().goal.is_release();
  if (has_released_) return {Verb::advance, max_step, 0, sim::Advance::release().entry().body};
  return take(std::exchange(waiting_, {}).value());
}

std::optional<Order> Director::part() {
  if (std::exchange(has_parted_, true)) return {};
  std::optional<Bytes> edit = unlogged_parting_edit(folder_, file_.read(), file_.end().last_step);
  if (!edit || edit->empty()) return {};
  return Order{Verb::edit, max_step, file_.end().entries, std::move(*edit)};
}

Order Director::take(Order order) {
  if (order.number <
      file_.end().entries) {  // The replay has just done it, and sent the events of an advance.
    if (order.verb != Verb::advance) send(Reply::done, {});
    return {};
  }
  if (order.verb != Verb::advance) return open_.emplace(std::move(order));
  const auto last = ByteReader(order.body).get<Step>();
  if (last <= file_.end().last_step || last >= max_step) {
    send(Reply::refused, text_bytes(fmt::format("a run can go on only to a later step below {}", max_step)));
    return {};
  }
  sim::LogEntry entry = advance_to(last).entry();
  const sim::LogPlace before = file_.end();
  file_.append(entry);
  last_advance_ = {before, file_.end()};
  order.body = std::move(entry.body);
  return order;
}

void Director::accept() {
  if (!open_) return;
  file_.append({static_cast<sim::EntryKind>(open_->verb), std::move(open_->body)});
  changes_ = file_.end().chain;
  open_.reset();
  send(Reply::done, {});
}

void Director::answer(Reply kind, ByteView body) {
  const bool has_events = kind == Reply::events;
  if (answers_ && !has_released_ && (has_events || !has_parted_)) {
    // Without a script, events come only from the log's advance that is being replayed.
    if (has_parted_) script_ = {replay_.value().place().entries - 1, answers_->step()};
    const sim::LogPlace& basis = replay_ ? replay_->place() : file_.end();
    Answer stored{script_, Verb::advance, kind, {}, {body.begin(), body.end()}, {basis.entries, basis.chain}};
    if (!has_events) std::tie(stored.verb, stored.question) = std::tie(open_.value().verb, open_->body);
    answers_->add(stored);
    script_.step = stored.step();
  }
  send(kind, body);
}

void Director::send(Reply kind, ByteView body) {
  if (!has_parted_) client_.value().send(kind, body);
}

void Director::secure(bool checks_all) {
  file_.secure(checks_all);
  seal_.set({file_.end()});
  if (answers_) answers_->secure(checks_all, file_.end());
}

bool Director::refuse(const std::string& why) {
  if (open_) answer(Reply::refused, text_bytes(why));
  return open_.has_value();
}

}  // namespace spikemux::launch
