// Session::agree(): settles the run's manifest with the other members, and makes the job from it.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/reading.hpp"
#include "launch/conversion/conversion.hpp"
#include "launch/conversion/earlier_report.hpp"
#include "launch/folder/checks/earlier_results.hpp"
#include "launch/folder/checks/finish.hpp"
#include "launch/folder/checks/identity.hpp"
#include "launch/folder/files/change_file.hpp"
#include "launch/folder/files/room.hpp"
#include "launch/folder/files/spares.hpp"
#include "launch/folder/guards/intake.hpp"
#include "launch/start/session/fit.hpp"
#include "launch/start/session/gathering.hpp"
#include "launch/start/session/session.hpp"
#include "launch/start/session/terms.hpp"
#include "launch/start/session/witness_choice.hpp"
#include "launch/system/files.hpp"
#include "launch/system/secret.hpp"
#include "launch/witness/open_witness.hpp"
#include "simulator/dynamics/neuron_parameters.hpp"
#include "spikemux/record.hpp"

namespace spikemux::launch {
namespace {

Epoch own_epoch(const Path& folder) { return newest_epoch(*make_system_disk(), folder); }

/// One that cannot be read counts as missing.
std::optional<IdleDisk> idle_disk_of(const Path& folder) try {
  return survey_idle_disk(*make_system_disk(), folder);
} catch (const DiskError&) {
  return {};
}

}  // namespace

std::optional<Ending> Session::agree(const std::function<std::shared_ptr<Transport>()>& connect) try {
  convert_folder();
  if (group_.members > 1) {
    MemberState first = first_state();  // it syncs, so the deputy must still answer for this member
    return start_with_others(*connect(), std::move(first));
  }
  if (!damage_.empty())
    throw InputError(damage_ + "; a run goes on only with the model that it started with" +
                     how_to_mend(job_.folder));
  if (!doubt_.empty()) throw InputError(doubt_);
  if (const std::string refusal = refusal_beside_gathered(); !refusal.empty()) throw InputError(refusal);
  const FolderState own = survey_folder();
  const Gathering gathering({own}, nullptr, *stored_);
  Manifest agreed = decide(*stored_, gathering);
  if (const std::string doubt = doubt_of(own, {own}, request_.options);
      !doubt.empty() && !request_.is_served())
    throw InputError(doubt);
  adopt(std::move(agreed), 0, course_.logged.step);
  deputy_.reset();
  return {};
} catch (const InputError& error) {
  take_back_if_refused(outcome_of(error));
  throw;
}

void Session::convert_folder() {
  if (!damage_.empty()) return;
  if (!stored_->is_earlier()) {
    if (request_.origin && stored_->origin) stored_->origin->folder = absolute(*request_.origin);
    stored_ = conversion::judged(job_.folder, *stored_);
    if (!request_.accepts_earlier_results) refuse_earlier_results(job_.folder, *stored_);
    return;
  }
  lock_->exclusively([&] {
    stored_ =
        conversion::convert_in_place(job_.folder, *stored_, group_.member, request_.accepts_earlier_results);
  });
  is_converted_ = true;
}

/// The run's ending, if this launcher's folder holds all that the command asks for. Without --duration it
/// cannot know that: the disk may be an old one, and the others may have extended the run.
std::optional<Ending> Session::own_finish() const try {
  if (group_.role != Role::launcher || !damage_.empty()) return {};
  if (!disagreement(request_.options, stored_->options).empty()) return {};
  std::optional<Ending> ending = read_ending(job_.folder);
  if (!ending || ending->state != State::finished) return {};
  std::string doubt = find_damage_in_record(job_.folder, group_.member == 0 ? ending->last_step : 0);
  if (doubt.empty() && !request_.options.contains("duration")) {
    doubt = fmt::format(
        "this folder has finished, but the others may have gone further; "
        "--duration {} accepts its end without them",
        stored_->options.at("duration"));
  }
  if (doubt.empty()) return ending;
  say(doubt);
  return {};
} catch (const ReadFailure& failure) {
  say(failure.what());
  return {};
}

std::optional<Ending> Session::start_with_others(Transport& transport, MemberState first) {
  deputy_.reset();
  Startup startup(transport, group_, job_.folder, std::move(first), own_settings(),
                  callbacks(transport.machines()), *status_, ranks_of_members());
  try {
    // This machine may have failed just as the others left. If they are resumed too, one of them may need it.
    if (auto ending = startup.hears_from_another(timeout() / 5) ? std::nullopt : own_finish()) {
      mention_earlier_results(job_.folder, *stored_);
      say("no other machine answers, and the run in this folder needs none");
      return ending;
    }
    startup.wait_for_terms(
        [&](const Path& origin) { return survey_origin(request_, origin, group_.members, named_witness_); },
        [&](const Terms& terms) { stay_outside(startup, terms); });
    lock_probe_.reset();
    take_terms(startup);
  } catch (const InputError& error) {
    startup.leave(error.what());
    throw;
  }
  state_ = startup.state();
  status_->publish(State::building);
  return {};
}

/// A machine that waits is a member with an empty or old disk. So its folder and its command are settled now,
/// and not when it is needed.
void Session::stay_outside(Startup& startup, const Terms& terms) {
  note_recovery();
  get_ready(startup, RunTerms::of(terms));
  // If the others are lost, it brings this run to the next start.
  startup.offer([&](FolderState& state) {
    state.manifest = stored_;
    state.consent = {};
    state.origin = {};
  });
}

FolderState Session::survey_folder() {
  OriginState origin{.lacks_command = !stored_};
  if (const Path path = origin_to_judge(); !path.empty()) {
    origin = survey_origin(request_, path, group_.members, named_witness_);
    origin.is_resumed = !wanted_ || !found_no_run_;
    // In a shared folder it finds another's run.json, but `branch` would have left it a machine file too.
    origin.lacks_command = !request_.origin && group_.role == Role::launcher && group_.members > 1 &&
                           !has_machine_file(job_.folder, group_.member);
  }
  return {.manifest = damage_.empty() ? stored_ : std::nullopt,
          .saved = saved_here_,
          .doubt = doubt_,
          .cannot_begin = cannot_begin_,
          .marked_epoch = found_steps_.epoch,
          .consent = request_.consent,
          .is_only_disk = found_steps_.disks == 1,
          .is_unfilled = found_steps_.epoch == 0 && begun_ != 0,
          .course = course_,
          .origin = origin};
}

/// A command that may go on with a run must not begin one beside saved steps that the user has gathered.
std::string Session::refusal_beside_gathered() const {
  if (!damage_.empty() || stored_->run != 0 || (wanted_ && !request_.resume_if_started)) return {};
  std::vector<std::string> names;
  for (const Path& each : folders_with_steps_in(job_.folder, origin_to_judge())) names.push_back(each);
  if (names.empty()) return {};
  return fmt::format(
      "{0} holds no run, but there are saved steps in {1}; bring the other folders of that run into one of "
      "them with `spikemux gather`, and resume that one. To begin a new run, move them out of {0}",
      job_.folder.string(), fmt::join(names, ", "));
}

/// Empty unless this is a branch that has not begun. A plain `resume` may begin one that was only set up.
Path Session::origin_to_judge() const {
  if (stored_ && (stored_->run != 0 || !stored_->origin)) return {};
  return request_.origin.value_or(stored_ ? stored_->origin->folder : Path());
}

MemberState Session::first_state() {
  const std::uint64_t run = stored_ ? stored_->run : 0;
  if (const std::string refusal = refusal_beside_gathered(); !refusal.empty()) cannot_begin_ = {refusal};
  FolderState folder_state = survey_folder();
  folder_state.newest_epoch = own_epoch(job_.folder);
  folder_state.launcher = std::max<std::uint64_t>(calendar_time().count(), folder_state.newest_epoch + 1);
  folder_state.record = record_identity(job_.folder);
  if (own_settings().spares > 0) folder_state.disk = idle_disk_of(job_.folder);
  return {.history = History::blank(group_.members),
          .run = run,
          .folder_state = folder_state.encode(),
          .revision = stored_ ? stored_->revision : 0,
          .begins_run = wanted_ && found_no_run_,
          .begun = begun_};
}

Agreement::Callbacks Session::callbacks(const Machines& machines) const {
  const auto check = [this, &machines](const RunTerms& terms, bool settled) {
    if (terms.manifest)
      check_agreement(*terms.manifest, terms.saved, machines.name(machines.of(terms.origin)), settled);
  };
  Agreement::Callbacks callbacks;
  callbacks.draft = [this, check, &machines](const auto& states) {
    RunTerms terms = RunTerms::draft(states, group_.members, request_.options);
    check(terms, false);
    const Machine stored_spares =
        terms.manifest && terms.manifest->run != 0 ? settings_from(terms.manifest->options).spares : 0;
    if (terms.manifest && is_converted_ && share_one_record(states))
      terms.refusal = shortage_for_copy(
          job_.folder, settings_from(changed(terms.manifest->options, request_.options)).disk_budget);
    try {
      if (terms.manifest)
        terms.manifest = decide(*terms.manifest, {folders_of(states), &machines, *terms.manifest});
    } catch (const InputError& error) {
      terms.refusal = error.what();
    }
    // Last, since no choice of options mends folders that cannot go on together.
    if (terms.refusal.empty() && !request_.is_served()) terms.refusal = terms.doubt;
    if (!terms.refusal.empty()) terms.manifest.reset();
    terms.origin = group_.member;
    terms.named_witness = request_.named_witness();
    MachineSet chosen;
    if (terms.manifest && group_.role == Role::launcher) {
      const Machine spares = settings_from(terms.manifest->options).spares;
      const std::optional<Origin>& origin = terms.manifest->origin;
      // A script that goes on takes back its last checkpoint, which a spare would keep.
      const bool asks_for_more =
          request_.options.contains("spares") && spares > stored_spares && !request_.is_served();
      const std::vector<FolderState> folders = folders_of(states);
      chosen =
          choose_spares(folders, spares, asks_for_more, origin ? std::optional(origin->step) : std::nullopt);
      for (const Machine spare : chosen) {
        if (const auto& disk = folders[spare].disk) terms.idle_disks.push_back(*disk);
      }
    }
    Terms encoded = terms.encode();
    encoded.spares = chosen;
    // A member would take a refusal of a lower revision for an earlier command's, and wait.
    for (const auto& [machine, state] : states) {
      if (!terms.manifest) encoded.revision = std::max(encoded.revision, state->revision);
    }
    return encoded;
  };
  callbacks.is_incomplete = awaits_origins;
  callbacks.check = [check](const Terms& terms) { check(RunTerms::of(terms), true); };
  return callbacks;
}

void Session::take_terms(Startup& startup) {
  const RunTerms terms = RunTerms::of(startup.state().terms.value());
  if (!terms.manifest) {
    startup.leave();
    if (is_unreadable_ && terms.refusal.empty()) give_up_reading(job_.folder, damage_);
    throw InputError(!terms.refusal.empty()
                         ? terms.refusal
                         : damage_ + ", and no other machine has an intact copy of the model" +
                               how_to_mend(job_.folder));
  }
  if (group_.role == Role::launcher) job_.launchers = startup.launchers();
  get_ready(startup, terms);
  startup.start_together();
}

void Session::get_ready(Startup& startup, const RunTerms& terms) {
  if (group_.role == Role::launcher)
    epoch_at_terms_ = std::max(terms.newest_epoch, FolderState::of(startup.state()).newest_epoch);
  waits_outside_ = !startup.state().terms;
  has_had_company_ |= !lock_->alone();
  if (yields_to(terms.manifest.value())) {
    damage_ = "an earlier release began this run";
    wanted_.reset();
  }
  // A machine that comes back joins the others' command. But a folder that gave the secret chose these
  // others.
  if (named_witness_.empty() && !request_.host_options.is_secret_recalled)
    named_witness_ = terms.named_witness;
  begun_ = startup.state().begun;
  if (!damage_.empty()) fetch_model(startup, *terms.manifest);
  if (epoch_at_terms_) {
    job_.has_gone_on_since = [folder = job_.folder, at_terms = *epoch_at_terms_](Epoch epoch) {
      return own_epoch(folder) > std::max(epoch, at_terms);
    };
  }
  startup.while_busy([&] { adopt(*terms.manifest, terms.saved, terms.logged); });
  job_.witness.idle_disks = terms.idle_disks;
}

Manifest Session::decide(Manifest newest, const Gathering& gathering) const {
  if (newest.run != 0 && !request_.is_served()) {
    if (newest.has_changes()) newest.script_end = gathering.script_end();
    gathering.refuse_if_all_are_new();
    gathering.add_reasons_to(newest);
  }
  if (newest.run == 0 && newest.origin) gathering.refuse_old_origin(newest);
  newest.has_host_list = !request_.host_options.hosts.empty();
  Options changes = request_.options;
  if (settings_from(newest.options).processes < group_.members)
    changes.emplace("processes", std::to_string(group_.members));
  Options options = changed(newest.options, std::move(changes));
  if (common_part(options) != common_part(newest.options)) ++newest.revision;
  newest.options = std::move(options);
  if (const Settings settings = settings_from(newest.options);
      settings.spares > 0 && group_.role == Role::launcher && group_.members > 1) {
    if (!settings.evict_after) throw InputError("--spares needs --evict-after; give that, or --spares 0");
    if (settings.spares + 2 > group_.members)
      throw InputError(fmt::format("--spares {} leaves fewer than two of the {} machines to simulate",
                                   settings.spares, group_.members));
  }
  if (newest.run != 0) return newest;
  newest.run = request_.script_run != 0 ? request_.script_run : random_id();
  // The run may have begun on other disks, and then only its witness knows of it.
  const bool may_go_on = request_.resume_if_started || (!unchecked_ && !request_.is_served());
  if (may_go_on && newest.witness_key == 0) newest.witness_key = key_of_command(job_.folder, newest);
  return newest;
}

/// With --resume, a new disk gives up the copy that it has made of the model for that of a converted run.
bool Session::yields_to(const Manifest& theirs) const {
  return wanted_ && request_.resume_if_started && stored_ && stored_->run == 0 &&
         theirs.salt != stored_->salt;
}

void Session::check_agreement(const Manifest& theirs, Step saved, const std::string& whose,
                              bool settled) const {
  const std::string folder = job_.folder.string();
  const std::optional<Manifest> own = yields_to(theirs) ? std::nullopt : stored_;
  if (own && own->model != theirs.model && own->origins_log == theirs.origins_log) {
    throw InputError(fmt::format("this machine and {} have different models or seeds (digests {} and {})",
                                 whose, hex(own->model), hex(theirs.model)));
  }
  if (const std::string other = own ? other_identity(*own, theirs) : ""; !other.empty())
    throw InputError(fmt::format("this machine and {} have different runs: there it is {}", whose, other));
  if (own && own->run != 0 && own->run != theirs.run) {
    throw InputError(fmt::format("{} holds another run than the folder on {}", folder, whose));
  }
  // One that joins late has had no say in the terms.
  if (const auto& end = theirs.script_end; end && settled) {
    const Course others{"the folder on " + whose, {}, std::max(saved, end->step), *end, true, end};
    common_end(std::array{course_, others});
  }
  if (const std::string difference = disagreement(request_.options, theirs.options);
      settled && !difference.empty()) {
    throw InputError(fmt::format("this machine and {} disagree: {}", whose, difference));
  }
}

void Session::fetch_model(Startup& startup, const Manifest& agreed) {
  mention(damage_ + "; getting the model and the options from the other machines");
  std::optional<ModelCopyDraft> draft;
  startup.while_busy([&] {
    job_.check_folder();
    draft.emplace(job_.folder, group_.member);
  });
  Manifest manifest = agreed;
  manifest.knows_origins_path = !agreed.origin;
  if (!agreed.origin) manifest.origins_place.clear();  // Nothing else would mark it as another machine's.
  manifest.files = startup.fetch_model(agreed, *draft);
  const auto install = [&] {
    const auto shared = readable_manifest(job_.folder);  // another member may have been quicker
    if (shared && !shared->is_earlier() && shared->salt == agreed.salt &&
        other_identity(agreed, *shared).empty() &&
        find_unusable(model_folder(job_.folder), shared->files).empty()) {
      manifest.files = shared->files;
      return;
    }
    conversion::keep_earlier_manifest(job_.folder, earlier_);
    earlier_.keep(manifest_file(job_.folder));
    earlier_.keep(spare_manifest_file(job_.folder));
    draft->install(*disk_);
    write_manifest(job_.folder, manifest, *disk_);
  };
  startup.while_busy([&] { lock_->exclusively(install); });
  stored_ = manifest;
  damage_.clear();
  startup.offer([&](FolderState& state) { state.manifest = manifest; });
}

/// Whether others that share the folder have gone on without this member, which may have slept since the
/// terms.
bool Session::has_gone_on(const Manifest& agreed) const {
  if (!epoch_at_terms_) return false;
  const std::optional<Manifest> held = readable_manifest(job_.folder);
  if (!held || held->run != agreed.run || held->revision < agreed.revision) return false;
  return held->revision > agreed.revision ||
         (!held->is_earlier() && own_epoch(job_.folder) > *epoch_at_terms_);
}

void Session::adopt(Manifest agreed, Step saved_elsewhere, Step logged) {
  require_first_step(request_, agreed);
  const Options own = changed(stored_->options, request_.options);
  agreed.options = changed(own, common_part(agreed.options));
  agreed.files = stored_->files;
  agreed.origins_place = request_.origin ? origins_place(request_) : stored_->origins_place;
  if (agreed.origin && stored_->origin) {
    agreed.origin->folder = request_.origin ? absolute(*request_.origin) : stored_->origin->folder;
    agreed.knows_origins_path = request_.origin || stored_->knows_origins_path;
  }
  // A machine without the origin need not have the file that --model names either.
  const auto lacks_file = [](const Request& request) {
    return request.model_file && !is_there(*request.model_file);
  };
  if (unchecked_ && !wanted_ && !lacks_file(*unchecked_)) check_request(agreed);
  job_.settings = settings_from(agreed.options);
  if (requested_model_ != agreed.model) requested_projections_.clear();
  job_.model = load_model_copy(job_.folder, agreed, std::exchange(requested_projections_, {}));
  has_model_ = true;
  const Step saved = std::max({saved_here_, saved_elsewhere, agreed.origin.value_or(Origin()).step});
  const Step needed = std::max(saved, logged);
  const bool is_too_short =
      needed > job_.model.last_step && !request_.is_served() && !request_.options.contains("duration");
  if (is_too_short && saved > job_.model.last_step) {  // As when a backup has brought an older run.json back.
    lengthen(agreed, saved, job_.model.step_ms);
    if (speaks() && saved > logged)
      say(fmt::format("run.json is older than the saved steps, so its duration becomes {} ms",
                      agreed.options.at("duration")));
  }
  if (speaks()) mention_earlier_results(job_.folder, agreed);
  job_.manifest = agreed;
  if (job_.settings.stop_above_hz)
    job_.reported_step = std::max(job_.reported_step, reported_step_in(job_.folder));
  if (is_too_short) {
    // A killed script's run goes to where that wanted it. The log may yet lose its end, so run.json gets this
    // duration only from the ranks, once they have secured every copy.
    lengthen(job_.manifest, needed, job_.model.step_ms);
    job_.settings = settings_from(job_.manifest.options);
    job_.model = load_model_copy(job_.folder, job_.manifest);
  }
  job_.is_served = request_.is_served();
  job_.is_temporary = request_.is_temporary;
  if (request_.slice_steps > 0 && !request_.model_file && !job_.scripts_return)
    job_.scripts_return = std::make_shared<ScriptsReturn>(request_.script_place, request_.asked_entries);
  job_.witness =
      witness_options(request_, agreed, job_.settings, found_steps_.witness.value_or(WitnessName()).address);
  job_.witness.open = witness_opener(named_witness_);
  sim::refuse_objections(job_.model);
  check_memory(job_.model, model_folder(job_.folder) / "model.toml", job_.settings, group_);
  job_.largest_share = largest_share(job_.model, job_.settings, group_, job_.folder);
  job_.largest_live_share = largest_live_share(job_.model, job_.settings, group_);
  if (saved > job_.model.last_step && !job_.is_served) {
    throw InputError(fmt::format("--duration {} is less than the {:.10g} ms that are already saved",
                                 agreed.options.at("duration"), saved * job_.model.step_ms));
  }
  const std::optional<std::uint64_t> budget = job_.settings.disk_budget;
  if (group_.members == 1 && is_converted_) {
    if (const std::string shortage = shortage_for_copy(job_.folder, budget); !shortage.empty())
      throw InputError(shortage);
  }
  const auto store_options = [&] {
    if (has_gone_on(agreed)) return;
    // Those that share the folder do not wait for this machine, and may have reported and left by now.
    if (waits_outside_ && (has_had_company_ || !lock_->alone())) return remember_command(agreed.options);
    conversion::keep_earlier_manifest(job_.folder, earlier_);
    // Of the members that share a folder, only the first sees it as it was.
    if (is_there(report_file(job_.folder))) {
      conversion::keep_earlier_report(job_.folder, earlier_);
      earlier_.keep(report_file(job_.folder));
    }
    if (manifest_text(job_.folder) == found_manifest_) {
      earlier_.keep(manifest_file(job_.folder));
      earlier_.keep(spare_manifest_file(job_.folder));
    }
    remove_report(job_.folder, *disk_);  // first, lest it be taken for that of a longer run
    write_manifest(job_.folder, agreed, *disk_);
    if (!reference_) write_spare_manifest(job_.folder, agreed, *disk_);
    remember_command(agreed.options);
    if (lock_->alone()) forget_other_machines(job_.folder, request_.host_options, earlier_, *disk_);
  };
  const auto is_stored = [&, text = to_text(agreed)] {
    return is_known_to_hold(manifest_file(job_.folder), text) &&
           is_known_to_hold(spare_manifest_file(job_.folder), text) && !is_there(report_file(job_.folder));
  };
  lock_->exclusively(store_options, {FolderLock::Task::storing_options, is_stored});
  stored_ = agreed;
  has_stored_options_ = true;
  found_probes_ = probes_in(job_.folder);
  if (reference_ || group_.member != 0) return;
  job_.check_folder();
  keep_spares_of_model(job_.folder, agreed.files, earlier_, budget,
                       is_converted_ ? room_for_copy(job_.folder) : 0);
}

/// It keeps no hold on the session, since another thread calls it while the model is loaded.
Startup::RanksOf Session::ranks_of_members() const {
  if (group_.role == Role::rank) return [](const MachineSet& members) { return members; };
  if (!stored_) return [](const MachineSet&) { return std::vector<Rank>(); };
  const Rank processes = std::max(own_settings().processes, group_.members);
  return [machines = Machines::in_blocks(std::vector<std::string>(group_.members), processes)](
             const MachineSet& members) {
    std::vector<Rank> ranks;
    for (const Rank member : members) {
      ranks.insert(ranks.end(), machines.ranks_on(member).begin(), machines.ranks_on(member).end());
    }
    return ranks;
  };
}

}  // namespace spikemux::launch
