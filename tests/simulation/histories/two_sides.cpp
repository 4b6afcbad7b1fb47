#include "simulation/histories/plots.hpp"

namespace spikemux::simulation {
namespace {

Boxes add_boxes(Site& site, std::size_t count) {
  Boxes boxes(count);
  for (Box*& box : boxes) box = &site.add_box();
  return boxes;
}

void pause(Site& site, const Job& job) {
  for (const Box* box : job.boxes) {
    for (Process* process : box->processes) site.pause(*process);
  }
}

void kill(Site& site, const Job& job) {
  for (Box* box : job.boxes) site.kill(*box);
}

/// Of the checkpoints that the process's epoch has stored on that disk, or is storing.
std::vector<Path> own_files(const Process& process, const Box& box) {
  std::vector<Path> own;
  for (const Path& file : box.volume->files_in(checkpoint::checkpoints_in(run_folder))) {
    const auto id = checkpoint::CheckpointId::parse(file.parent_path().filename().native());
    if (id && id->epoch == process.epoch) own.push_back(file);
  }
  return own;
}

Boxes images_of(Site& site, const Boxes& boxes) {
  Boxes images(boxes.size());
  for (std::size_t place = 0; place < boxes.size(); ++place)
    images[place] = &site.add_box(std::make_shared<Volume>(boxes[place]->volume->clone()));
  return images;
}

void await_save(Site& site, const Job& job) {
  site.await("a save", [&] { return job.leader().has_saved_since_start || job.has_ended(); });
}

struct Moment {
  Stage stage;
  unsigned times;
  bool is_after_a_save = false;
  std::function<bool(const Process&)> counts = [](const Process& /*process*/) { return true; };
};

/// New computers mount these disks, and all fall asleep at that moment.
Job run_until(Site& site, const Boxes& disks, const Plan& layout, Moment moment) {
  Job job{&site.with_new_secret(layout), disks, {.witness = addresses[0]}};
  for (Box*& box : job.boxes) box = &site.add_box(box->volume);
  site.on_stage = [&](Process& process, Stage stage) {
    if (stage != moment.stage || !process.is_of(job.plan->machines) || moment.times == 0) return;
    if (!moment.counts(process)) return;
    if ((process.has_saved_since_start || !moment.is_after_a_save) && --moment.times == 0) pause(site, job);
  };
  site.launch(job);
  site.await("a call", [&] { return moment.times == 0 || job.has_ended(); });
  site.on_stage = [](Process& /*process*/, Stage /*stage*/) {};
  ++site.faults;
  return job;
}

/// A successor reports its first step and dies, before a save could mend what the sleepers then do.
void wake_after_a_start(Timeline& timeline, Site& site, const Boxes& disks, const Plan& layout) {
  kill(site, run_until(site, disks, layout, {Stage::saved, 1}));
  site.wake_all();
  timeline.sleep(1s);
  site.finish_on_the_holders_disks();
}

}  // namespace

void part_two_scripts(Timeline& timeline, Site& site) {
  Chance& chance = timeline.chance();
  site.witnesses().mishaps = chance.pick({0, 20});
  const auto launch = [&](const Boxes& boxes, Step intervals) {
    Plan& plan = site.draw_plan(boxes);
    plan.checkpoints.period = intervals * site.model().interval_steps;
    Job job{&plan, boxes, {.witness = addresses[0], .script = chance.bits() | 1}};
    site.launch(job);
    ++site.faults;
    return job;
  };

  const Job loser = launch(add_boxes(site, chance.between(1, 3)), chance.between(4, 9));
  await_save(site, loser);
  pause(site, loser);
  const Boxes images = images_of(site, loser.boxes);
  await_save(site, launch(images, chance.between(2, 4)));
  for (Box* box : images) site.switch_off(*box);
  site.wake_all();
  site.await("the loser's end", [&] { return loser.has_ended(); });
  await_save(site, launch(loser.boxes, 1));
  site.finish_on_the_holders_disks(chance.bits() | 1);
}

void break_off_moves(Timeline& timeline, Site& site) {
  Chance& chance = timeline.chance();
  site.witnesses().mishaps = chance.pick({0, 20});
  const auto run_once = [&](const Boxes& boxes, const char* witness) {
    const Job job{&site.draw_plan(boxes), boxes, {.witness = witness}};
    site.launch(job);
    await_save(site, job);
    site.end_everything();
    ++site.faults;
  };
  const Boxes boxes = add_boxes(site, chance.between(1, 3));
  run_once(boxes, addresses[0]);
  const std::array sides{boxes, images_of(site, boxes)};
  for (unsigned jobs = chance.between(4, 8); jobs > 0; --jobs) {
    const Boxes& side = sides[jobs % 2];
    const auto may_die = [&](unsigned one_in) {
      if (chance.one_in(one_in)) std::ranges::for_each(side, [&](Box* box) { site.kill(*box); });
    };
    site.on_claim = [=](Process& /*process*/) { may_die(3); };
    site.on_stage = [=](Process& process, Stage stage) {
      if (stage == Stage::started && process.rank == 0) may_die(2);  // so the other side is not behind
    };
    run_once(side, chance.pick(addresses));
  }
  site.on_stage = [](Process& /*process*/, Stage /*stage*/) {};
  site.on_claim = [](Process& /*process*/) {};
  site.finish_on_the_holders_disks();
}

void lose_a_move_back(Timeline& timeline, Site& site) {
  Chance& chance = timeline.chance();
  const auto launch = [&](const Boxes& boxes, const char* witness) {
    Job job{&site.draw_plan(boxes), boxes, {.witness = witness}};
    site.launch(job);
    ++site.faults;
    return job;
  };
  const Boxes boxes = add_boxes(site, chance.between(1, 3));
  for (const char* witness : {addresses[0], addresses[1]}) {
    const Job job = launch(boxes, witness);
    site.await("a start", [&] { return job.leader().started_in != 0; });
    site.end_everything();
  }
  bool is_asleep = false;
  const Job mover = launch(add_boxes(site, chance.between(1, 3)), addresses[0]);
  site.on_claim = [&](Process& process) {
    if (process.is_of(mover.plan->machines) && !std::exchange(is_asleep, true)) pause(site, mover);
  };
  site.await("a claim", [&] { return is_asleep || mover.has_ended(); });
  await_save(site, launch(boxes, ""));
  site.wake_all();
  await_save(site, mover);
  site.on_claim = [](Process& /*process*/) {};
  site.finish_on_the_holders_disks();
}

void finish_an_interrupted_save(Timeline& timeline, Site& site) {
  Chance& chance = timeline.chance();
  const Boxes disks = add_boxes(site, chance.between(1, 3));
  const Plan& layout = site.draw_plan(disks);
  const Job saver =
      run_until(site, disks, layout, {Stage::rename, chance.between(1, 2 * disks.size()), true});
  run_until(site, disks, layout, {Stage::removal, chance.between(1, 3)});
  site.wake(saver.plan->machines);
  timeline.sleep(1s);
  wake_after_a_start(timeline, site, disks, layout);
}

void remove_a_former_layout(Timeline& timeline, Site& site) {
  Chance& chance = timeline.chance();
  const Boxes all = add_boxes(site, chance.between(3, 6));
  const Boxes few(all.begin(), all.begin() + chance.between(1, 2));
  const Plan& layout = site.draw_plan(few);
  kill(site, run_until(site, few, layout, {Stage::saved, chance.between(1, 6)}));
  run_until(site, all, site.draw_plan(all), {Stage::removal, chance.between(1, 2 * all.size())});
  wake_after_a_start(timeline, site, few, layout);
}

void wake_in_a_rewriting(Timeline& timeline, Site& site) {
  Chance& chance = timeline.chance();
  const Boxes all = add_boxes(site, chance.between(7, 8));
  const Boxes few{all[0], all[all.size() / 2], all[all.size() / 2 + 1]};  // All files of a part lie on these.
  const Plan& layout = site.draw_plan(few);
  kill(site, run_until(site, few, layout, {Stage::saved, 1, true}));
  run_until(site, all, site.draw_plan(all), {Stage::removal, chance.between(1, 2 * all.size())});
  const auto has_begun = [&](const Process& process) { return !own_files(process, *few[0]).empty(); };
  kill(site, run_until(site, few, layout, {Stage::disk_write, 1, false, has_begun}));
  site.wake_all();
  timeline.sleep(1s);
  site.finish_on_the_holders_disks();
}

void remove_the_source_of_a_rewriting(Timeline& timeline, Site& site) {
  Chance& chance = timeline.chance();
  const Boxes first = add_boxes(site, chance.between(1, 2));
  const Plan& layout = site.draw_plan(first);
  kill(site, run_until(site, first, layout, {Stage::saved, 1, true}));
  Boxes more = first;
  const bool shares_a_disk = chance.one_in(2);
  const auto grow = [&] {
    more.push_back(shares_a_disk ? &site.add_box(first[0]->volume) : &site.add_box());
  };
  const auto has_stored = [&](const Process& process) {
    return std::ranges::all_of(more, [&](const Box* box) {
      const std::vector<Path> files = own_files(process, *box);
      return !files.empty() && std::ranges::count(files, Path(".tmp"), &Path::extension) == 0;
    });
  };
  grow();
  kill(site, run_until(site, more, site.draw_plan(more), {Stage::folder_sync, 1, false, has_stored}));
  grow();
  run_until(site, more, site.draw_plan(more), {Stage::removal, 1});
  wake_after_a_start(timeline, site, first, layout);
}

void wake_on_the_same_disks(Timeline& timeline, Site& site) {
  Chance& chance = timeline.chance();
  Bell asleep;
  std::uint64_t countdown = 0;  // of the present job's calls on its disks, once it has claimed the run
  Job job{.boxes = add_boxes(site, chance.between(1, 4)), .command = {.witness = addresses[0]}};
  const Plan& layout = site.draw_plan(job.boxes);
  site.on_claim = [&](Process& process) {
    if (process.is_of(job.plan->machines))
      countdown = 1 + chance.below(chance.pick({30, 100, 300}) * job.boxes.size());
  };
  site.on_stage = [&](Process& process, Stage stage) {
    const bool counts =
        stage >= Stage::disk_read && stage <= Stage::removal && process.is_of(job.plan->machines);
    if (!counts || countdown == 0 || --countdown > 0) return;
    site.pause(process);
    timeline.ring(asleep);
  };
  for (unsigned jobs = chance.between(3, 6); jobs > 0; --jobs, ++site.faults) {
    job.plan = &site.with_new_secret(layout);
    site.launch(job);
    if (chance.one_in(3)) timeline.after(chance.spread(1ms, 1s), [&] { site.wake_one_job(); });
    timeline.wait(asleep, 3s);
    countdown = 0;
    pause(site, job);
    for (Box*& box : job.boxes) {
      if (jobs == 1) site.kill(*box);  // or its next save would mend the harm
      box = &site.add_box(box->volume);
    }
  }
  site.wake_all();
  timeline.sleep(chance.spread(10ms, 2s));
  site.finish_on_the_holders_disks();
}

}  // namespace spikemux::simulation
