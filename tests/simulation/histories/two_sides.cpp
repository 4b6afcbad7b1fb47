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

Boxes images_of(Site& site, const Boxes& boxes) {
  Boxes images(boxes.size());
  for (std::size_t place = 0; place < boxes.size(); ++place)
    images[place] = &site.add_box(std::make_shared<Volume>(boxes[place]->volume->clone()));
  return images;
}

void await_save(Site& site, const Job& job) {
  site.await("a save", [&] { return job.leader().has_saved_since_start || job.has_ended(); });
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

void finish_an_interrupted_save(Timeline& timeline, Site& site) {
  Chance& chance = timeline.chance();
  Job job{.boxes = add_boxes(site, chance.between(1, 3)), .command = {.witness = addresses[0]}};
  const Plan& layout = site.draw_plan(job.boxes);
  const auto run_until = [&](Stage wanted, std::uint64_t times, bool after_a_save) {
    job.plan = &site.with_new_secret(layout);
    site.on_stage = [&](Process& process, Stage stage) {
      const bool counts =
          process.is_of(job.plan->machines) && (process.has_saved_since_start || !after_a_save);
      if (counts && stage == wanted && times > 0 && --times == 0) pause(site, job);
    };
    site.launch(job);
    site.await("a call", [&] { return times == 0 || job.has_ended(); });
    site.on_stage = [](Process& /*process*/, Stage /*stage*/) {};
    Job asleep = job;
    for (Box*& box : job.boxes) box = &site.add_box(box->volume);
    ++site.faults;
    return asleep;
  };
  const Job saver = run_until(Stage::rename, chance.between(1, 2 * job.boxes.size()), true);
  run_until(Stage::removal, chance.between(1, 3), false);
  site.wake(saver.plan->machines);
  timeline.sleep(1s);
  for (Box* box : run_until(Stage::saved, 1, false).boxes) site.kill(*box);
  site.wake_all();
  timeline.sleep(1s);
  site.finish_on_the_holders_disks();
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
